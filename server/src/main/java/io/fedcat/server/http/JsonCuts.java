package io.fedcat.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fedcat.model.Headers;
import io.fedcat.model.delta.Lineage;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.server.query.FlatCut;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Sends fresh cuts as JSON, for one event loop. A usual cut is put together from each table's cached encoding, compressed
 * if the client accepts that. A client that already holds the tables gets {@code 304 Not Modified}.
 */
final class JsonCuts {
    /** Tables that take this much memory are turned into JSON in a millisecond or two. Larger cuts are encoded off the loop. */
    private static final long MAX_TABLE_BYTES_ON_LOOP = 128 << 10;

    private static final Pattern ACCEPTS_GZIP =
            Pattern.compile("(?i)\\bgzip\\b(?!\\s{0,4};\\s{0,4}q=0(\\.0{0,3})?(?![.\\d]))");

    /** How the tables are wrapped. Each table's own JSON is used from after its opening brace. */
    enum Shape {
        /** The one table's object, with the cut's two numbers in front of its fields. */
        FLAT("", ""),
        /** An object with the cut's two numbers and a list of tables. */
        LIST("\"tables\":[{", "]}");

        private final String beforeTables;
        private final String afterTables;

        Shape(String beforeTables, String afterTables) {
            this.beforeTables = beforeTables;
            this.afterTables = afterTables;
        }

        /** The value whose JSON has this shape. */
        Object of(Cut cut) {
            return this == FLAT ? FlatCut.of(cut) : cut;
        }
    }

    private final ReadEndpoints reads;
    private final Metrics metrics;
    private final EncodedTables cache;

    JsonCuts(ReadEndpoints reads, Metrics metrics, EncodedTables cache) {
        this.reads = reads;
        this.metrics = metrics;
        this.cache = cache;
    }

    void send(HttpExchange exchange, Cut cut, Shape shape) {
        HttpServerRequest request = exchange.request();
        String tag = entityTag(cut);
        String held = request.getHeader(HttpHeaders.IF_NONE_MATCH);
        if (held != null && held.contains(tag)) {
            request.response()
                    .putHeader(Headers.VERSION, Long.toString(cut.version()))
                    .putHeader(Headers.PINNED_FOR_MS, Long.toString(cut.pinnedForMs()));
            reply(exchange, 304, tag, Buffer.buffer(0));
        } else if (memoryOf(cut) > MAX_TABLE_BYTES_ON_LOOP) {
            reads.encodeOffLoop(exchange, () -> shape.of(cut)).onSuccess(body -> reply(exchange, 200, tag, body));
        } else {
            reply(exchange, 200, tag, assemble(request, cut, shape));
        }
    }

    private void reply(HttpExchange exchange, int status, String tag, Buffer body) {
        metrics.cutServed(body.length());
        exchange.request().response().putHeader(HttpHeaders.ETAG, "W/" + tag);
        exchange.send(status, HttpExchange.JSON, body);
    }

    /** A commit to any of the tables raises their highest {@code changed_at}, so that number stands for them all. */
    private static String entityTag(Cut cut) {
        long changedAt = 0;
        for (Table table : cut.tables()) {
            changedAt = Math.max(changedAt, table.changedAt());
        }
        return "\"" + cut.tables().get(0).catalogId() + "-" + changedAt + "\"";
    }

    private static long memoryOf(Cut cut) {
        long bytes = 0;
        for (Table table : cut.tables()) {
            bytes += Lineage.bytesOf(table);
        }
        return bytes;
    }

    private Buffer assemble(HttpServerRequest request, Cut cut, Shape shape) {
        List<EncodedTable> tables = cut.tables().stream().map(cache::forJson).toList();
        String head =
                "{\"version\":" + cut.version() + ",\"pinned_for_ms\":" + cut.pinnedForMs() + "," + shape.beforeTables;
        String accepted = request.getHeader(HttpHeaders.ACCEPT_ENCODING);
        // Compressing costs several times as much as encoding, so it is done only where later requests share the
        // result.
        if (accepted != null
                && ACCEPTS_GZIP.matcher(accepted).find()
                && tables.stream().allMatch(EncodedTable::isShared)) {
            request.response().putHeader(HttpHeaders.CONTENT_ENCODING, "gzip");
            GzipSplicer gzip = new GzipSplicer();
            for (int i = 0; i < tables.size(); i++) {
                gzip.addText((i == 0 ? head : ",{").getBytes(US_ASCII));
                gzip.addCompressed(tables.get(i).json(), 1, tables.get(i).compressedJson());
            }
            return gzip.finishWith(shape.afterTables.getBytes(US_ASCII));
        }
        List<byte[]> objects = tables.stream().map(EncodedTable::json).toList();
        Buffer body = Buffer.buffer(head.length()
                + 2
                + objects.stream().mapToInt(object -> object.length + 1).sum());
        for (int i = 0; i < objects.size(); i++) {
            body.appendString(i == 0 ? head : ",{").appendBytes(objects.get(i), 1, objects.get(i).length - 1);
        }
        return body.appendString(shape.afterTables);
    }
}
