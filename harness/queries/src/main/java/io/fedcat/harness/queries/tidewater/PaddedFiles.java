package io.fedcat.harness.queries.tidewater;

import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.aws.s3.S3FileIO;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

/**
 * Files that seem to be in the bucket, and that no S3 server has to hold. Each is a few kilobytes in one local pack, with 128 MiB of zeros
 * before its footer, so that compaction leaves it alone. It answers the requests that read, list or delete them.
 */
final class PaddedFiles implements AutoCloseable {
    static final int PADDING = 128 << 20;

    private static final int CHUNK = 256 << 10;
    private static final int PAGE = 1000;
    private static final Pattern RANGE = Pattern.compile("bytes=([0-9]*)-([0-9]*)");
    private static final Pattern KEY_TO_DELETE = Pattern.compile("<Key>([^<]*)</Key>");
    private static final Instant WRITTEN = Instant.parse("2025-01-01T00:00:00Z");
    private static final String WRITTEN_IN_HTTP = "Wed, 01 Jan 2025 00:00:00 GMT";

    /** Its bytes in the pack. The padding goes between its head and its tail. */
    private record Packed(long at, int head, int tail) {
        long size() {
            return (long) head + PADDING + tail;
        }
    }

    private final Vertx vertx;
    private final S3FileIO bucket;
    private final String bucketName;
    private final FileChannel pack;
    private final NavigableMap<String, Packed> files = new ConcurrentSkipListMap<>();

    /** @param bucket has the other files, and is asked without delays */
    PaddedFiles(Vertx vertx, S3FileIO bucket, String location, Path packFile) throws IOException {
        this.vertx = vertx;
        this.bucket = bucket;
        this.bucketName = URI.create(location).getHost();
        this.pack = FileChannel.open(
                packFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    /** @param tail how many of the bytes come after the padding */
    synchronized void add(String location, byte[] bytes, int tail) throws IOException {
        long at = pack.position();
        for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
            pack.write(rest);
        }
        files.put(keyOf(location), new Packed(at, bytes.length - tail, tail));
    }

    boolean has(String location) {
        return files.containsKey(keyOf(location));
    }

    /** Returns whether the request is one that it answers. */
    boolean answer(HttpServerRequest request) {
        if (request.params().contains("list-type")) {
            String prefix = request.getParam("prefix", "");
            String first = files.ceilingKey(prefix);
            if (first == null || !first.startsWith(prefix)) {
                return false;
            }
            reply(request, any -> list(request));
        } else if (request.params().contains("delete")) {
            reply(request, this::deleteAll);
        } else {
            String key = URI.create(request.path()).getPath().replaceFirst("^/[^/]*/?", "");
            Packed file = files.get(key);
            if (file == null) {
                return false;
            }
            request.resume();
            if (request.method().equals(HttpMethod.DELETE)) {
                files.remove(key);
                request.response().setStatusCode(204).end();
            } else {
                read(request, file);
            }
        }
        return true;
    }

    @Override
    public void close() {
        try {
            pack.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String keyOf(String location) {
        return location.replaceFirst("^s3://[^/]*/", "");
    }

    private void reply(HttpServerRequest request, UnaryOperator<String> xmlForBody) {
        request.body()
                .compose(body -> vertx.executeBlocking(() -> xmlForBody.apply(body.toString()), false))
                .onComplete(
                        xml -> request.response()
                                .putHeader("Content-Type", "application/xml")
                                .end(xml),
                        failure -> request.response().setStatusCode(500).end(failure.toString()));
        request.resume();
    }

    private void read(HttpServerRequest request, Packed file) {
        HttpServerResponse response = request.response();
        long from = 0;
        long to = file.size();
        Matcher range = RANGE.matcher(Objects.requireNonNullElse(request.getHeader("Range"), ""));
        if (range.matches()) {
            boolean isSuffix = range.group(1).isEmpty();
            from = isSuffix ? Math.max(0, to - Long.parseLong(range.group(2))) : Long.parseLong(range.group(1));
            to = isSuffix || range.group(2).isEmpty() ? to : Math.min(to, Long.parseLong(range.group(2)) + 1);
            if (from >= to) {
                response.setStatusCode(416).end();
                return;
            }
            response.setStatusCode(206)
                    .putHeader("Content-Range", "bytes %s-%s/%s".formatted(from, to - 1, file.size()));
        }
        response.putHeader("ETag", "\"%s\"".formatted(file.at()))
                .putHeader("Last-Modified", WRITTEN_IN_HTTP)
                .putHeader("Content-Length", Long.toString(to - from));
        send(response, file, request.method().equals(HttpMethod.HEAD) ? to : from, to);
    }

    /** A chunk at a time, with pauses that give one connection the 100 MB a second of S3. A reader that has enough hangs up. */
    private void send(HttpServerResponse response, Packed file, long from, long to) {
        Buffer chunk = Buffer.buffer(bytesOf(file, from, (int) Math.min(CHUNK, to - from)));
        if (from + CHUNK >= to) {
            response.end(chunk);
        } else {
            response.write(chunk)
                    .compose(written -> vertx.timer(2))
                    .onSuccess(due -> send(response, file, from + CHUNK, to));
        }
    }

    private byte[] bytesOf(Packed file, long from, int length) {
        byte[] bytes = new byte[length];
        copy(bytes, from, 0, file.at(), file.head());
        copy(bytes, from, file.size() - file.tail(), file.at() + file.head(), file.tail());
        return bytes;
    }

    /** Fills in where a part of the file, which begins at {@code partFrom}, overlaps the bytes that begin at {@code from}. */
    private void copy(byte[] bytes, long from, long partFrom, long inPack, int partLength) {
        long start = Math.max(from, partFrom);
        long end = Math.min(from + bytes.length, partFrom + partLength);
        try {
            while (start < end) {
                start += pack.read(
                        ByteBuffer.wrap(bytes, (int) (start - from), (int) (end - start)), inPack + start - partFrom);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A page of the server's files and these, in one order. Its token is its last key. */
    private String list(HttpServerRequest request) {
        String prefix = request.getParam("prefix", "");
        String delimiter = request.getParam("delimiter", "");
        String after = request.getParam("continuation-token", request.getParam("start-after", ""));
        int most = Math.min(PAGE, Integer.parseInt(request.getParam("max-keys", Integer.toString(PAGE))));
        ListObjectsV2Response stored = bucket.client()
                .listObjectsV2(list -> list.bucket(bucketName)
                        .prefix(prefix)
                        .delimiter(delimiter.isEmpty() ? null : delimiter)
                        .startAfter(after.isEmpty() ? null : after)
                        .maxKeys(most));
        NavigableMap<String, String> entries = new TreeMap<>();
        stored.contents().forEach(file -> entries.put(file.key(), entry(file.key(), file.size(), file.lastModified())));
        stored.commonPrefixes().forEach(folder -> entries.put(folder.prefix(), folder(folder.prefix())));
        Map.Entry<String, Packed> next =
                after.compareTo(prefix) < 0 ? files.ceilingEntry(prefix) : files.higherEntry(after);
        for (int taken = 0; taken <= most && next != null && next.getKey().startsWith(prefix); taken++) {
            String key = next.getKey();
            int cut = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, prefix.length());
            String name = cut < 0 ? key : key.substring(0, cut + delimiter.length());
            entries.put(name, cut < 0 ? entry(key, next.getValue().size(), WRITTEN) : folder(name));
            next = files.higherEntry(cut < 0 ? key : name + Character.MAX_VALUE);
        }
        List<Map.Entry<String, String>> page =
                entries.tailMap(after, false).entrySet().stream().limit(most).toList();
        boolean more = !page.isEmpty()
                && (stored.isTruncated()
                        || entries.higherKey(page.get(page.size() - 1).getKey()) != null);
        return "<ListBucketResult>%s<IsTruncated>%s</IsTruncated>%s</ListBucketResult>"
                .formatted(
                        page.stream().map(Map.Entry::getValue).collect(Collectors.joining()),
                        more,
                        more
                                ? "<NextContinuationToken>%s</NextContinuationToken>"
                                        .formatted(page.get(page.size() - 1).getKey())
                                : "");
    }

    /** No key of a run needs escaping. */
    private static String entry(String key, long size, Instant written) {
        return "<Contents><Key>" + key + "</Key><LastModified>" + written + "</LastModified><Size>" + size
                + "</Size></Contents>";
    }

    private static String folder(String prefix) {
        return "<CommonPrefixes><Prefix>" + prefix + "</Prefix></CommonPrefixes>";
    }

    private String deleteAll(String request) {
        List<String> keys = KEY_TO_DELETE
                .matcher(request)
                .results()
                .map(key -> key.group(1))
                .toList();
        keys.forEach(files::remove);
        bucket.deleteFiles(
                keys.stream().map(key -> "s3://" + bucketName + "/" + key).toList());
        return "<DeleteResult></DeleteResult>";
    }
}
