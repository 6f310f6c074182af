package io.fedcat.stores.iceberg.upkeep;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.NoPermissionException;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.table.DeadFile;
import io.fedcat.stores.bad.BadRecord;
import io.fedcat.stores.bad.BadRecordFiles;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.parquet.bounded.HeapBudget;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** Bad records lie in {@code bad-records/tTOKEN-RANDOM-COUNT.gz}. The format's own checksum guards them. No cut names them, so each has a receipt, {@code metadata/bad-records-NAME}, which is a second copy. A release that knows no receipts deletes only the first, and nothing tells that from a loss. Another left them empty, and then a loss can only be noticed. */
public record IcebergBadRecords(SupportsPrefixOperations io, Layout layout, LongConsumer admit)
        implements BadRecordFiles {
    private static final String RECEIPT = "bad-records-";
    private static final Pattern COUNT = Pattern.compile("-([0-9]{1,9})\\.gz$");

    @Override
    public String write(long token, int count, byte[] records) {
        return write(token, "", count, records);
    }

    @Override
    public String writeScreened(long token, int count, byte[] records) {
        return write(token, DeadFile.SCREENED, count, records);
    }

    private String write(long token, String kind, int count, byte[] records) {
        admit.accept(token);
        String path = layout.newBadRecords(token, kind + "-" + count + ".gz");
        write(path, records);
        write(layout.inMetadata(RECEIPT + Layout.nameOf(path)), records);
        return Layout.nameOf(path);
    }

    private void write(String path, byte[] records) {
        try (OutputStream file = io.newOutputFile(path).createOrOverwrite();
                OutputStream out = new QuickGzip(file)) {
            out.write(records);
        } catch (IOException | RuntimeException e) {
            throw new StoreException("could not write " + path, e);
        }
        if (!Arrays.equals(bytesOf(path), records)) {
            throw new StoreException("expected %s to hold what was written; found other bytes".formatted(path));
        }
    }

    @Override
    public List<String> names() {
        Stream<String> copies = receipts().entrySet().stream()
                .filter(receipt -> receipt.getValue() > 0)
                .map(Map.Entry::getKey);
        return Stream.concat(files().keySet().stream(), copies)
                .filter(COUNT.asPredicate())
                .distinct()
                .sorted()
                .toList();
    }

    @Override
    public List<String> lost() {
        Set<String> lost = receipts().keySet();
        names().forEach(lost::remove);
        if (!lost.isEmpty()) {
            // They may have been deleted between the two listings.
            lost.retainAll(receipts().keySet());
        }
        return List.copyOf(lost);
    }

    /** For the files of earlier releases. */
    public void addMissingReceipts(LongPredicate hasEnded) {
        Map<String, Long> lacking = new TreeMap<>(files());
        lacking.keySet().removeIf(name -> FileToken.of(name).stream().noneMatch(hasEnded));
        if (!lacking.isEmpty()) {
            receipts()
                    .forEach((name, bytes) -> lacking.computeIfPresent(name, (same, own) -> own > bytes ? own : null));
        }
        for (String name : lacking.keySet()) {
            try {
                copyToReceipt(name);
            } catch (StoreException e) {
                // The file is half written or was just moved, the disk is full, or another collector was quicker.

                continue;
            }
            if (!io.newInputFile(layout.badRecords() + name).exists()) {
                // It was moved meanwhile.
                delete(name);
            }
        }
    }

    private void copyToReceipt(String name) {
        String file = layout.badRecords() + name;
        String receipt = layout.inMetadata(RECEIPT + name);
        var unusedButSound = bytesOf(file);
        try (InputStream in = io.newInputFile(file).newStream()) {
            io.deleteFile(receipt);
            try (OutputStream out = io.newOutputFile(receipt).create()) {
                in.transferTo(out);
            }
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not write " + receipt, e);
        }
    }

    private Map<String, Long> files() {
        return new DataFileCensus(io, layout).lengthsIn(layout.badRecords());
    }

    /** Their lengths, by the names of their files. */
    private Map<String, Long> receipts() {
        Map<String, Long> receipts = new TreeMap<>();
        new DataFileCensus(io, layout).lengthsIn(layout.metadataDirectory()).forEach((name, bytes) -> {
            if (name.startsWith(RECEIPT)) {
                receipts.put(name.substring(RECEIPT.length()), bytes);
            }
        });
        return receipts;
    }

    private byte[] bytesOfEither(String name) {
        try {
            return bytesOf(layout.badRecords() + name);
        } catch (NoPermissionException ofBothCopies) {
            throw ofBothCopies;
        } catch (MissingDataException | OutOfReachException first) {
            try {
                return bytesOf(layout.metadataDirectory() + RECEIPT + name);
            } catch (MissingDataException second) {
                // It is lost only if both copies are.
                first.addSuppressed(second);
                throw first;
            }
        }
    }

    @Override
    public List<BadRecord> read(String name) {
        int count = Integer.parseInt(
                COUNT.matcher(name).results().findFirst().orElseThrow().group(1));
        ByteReader in = new ByteReader(bytesOfEither(name));
        return Stream.generate(() -> BadRecord.read(in)).limit(count).toList();
    }

    @Override
    public void delete(String name) {
        try {
            io.deleteFile(layout.metadataDirectory() + RECEIPT + name);
            io.deleteFile(layout.badRecords() + name);
            // A collector may have added one in between.
            io.deleteFile(layout.metadataDirectory() + RECEIPT + name);
        } catch (RuntimeException e) {
            throw new StoreException("could not delete " + layout.badRecords() + name, e);
        }
    }

    private byte[] bytesOf(String path) {
        try (InputStream file = io.newInputFile(path).newStream();
                InputStream in = new GZIPInputStream(file, QuickGzip.BUFFER_BYTES)) {
            return new HeapBudget(path).readAll(in);
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw MissingDataException.unlessOutOfReach("could not read the bad records in " + path, e);
        }
    }

    private static final class QuickGzip extends GZIPOutputStream {
        static final int BUFFER_BYTES = 64 << 10;

        QuickGzip(OutputStream out) throws IOException {
            super(out, BUFFER_BYTES);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
