package io.fedcat.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fedcat.catalog.CatalogView;
import io.fedcat.model.Headers;
import io.fedcat.model.delta.Lineage;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.server.query.FlatCut;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Sends fresh cuts as JSON, for one event loop. A usual cut is put together from each table's cached encoding, compressed
 * if the client accepts that. A client that already holds the tables gets {@code 304 Not Modified}.
 */
final class JsonCuts {
    /** Tables that take this much memory are turned into JSON in a few tenths of a millisecond. More is done off the loop. */
    private static final long MAX_WORK_ON_LOOP = 32 << 10;

    /** Copying the JSON of these takes about as long, even if it is ready. */
    private static final long MAX_TABLE_BYTES_ON_LOOP = 128 << 10;

    /** The JSON of a larger cut is not cached. It is written straight into its reply, which reserves memory as it grows. */
    private static final long MAX_TABLE_BYTES_CACHED = 512 << 10;

    private static final CharSequence GZIP = HttpHeaders.createOptimized("gzip");
    private static final byte[] BETWEEN_TABLES = ",{".getBytes(US_ASCII);

    private static final Pattern ACCEPTS_GZIP =
            Pattern.compile("(?i)\\bgzip\\b(?!\\s{0,4};\\s{0,4}q=0(\\.0{0,3})?(?![.\\d]))");

    private static final Pattern ENTITY_TAG = Pattern.compile("\"([0-9a-f]{16})-([0-9]{1,18})\"");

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

    void send(HttpExchange exchange, CatalogView catalog, List<TableName> names, Shape shape) {
        Cut cut = catalog.cut(names).readableBy(exchange.clientLevel());
        HttpServerRequest request = exchange.request();
        String tag = entityTag(cut);
        String held = request.getHeader(HttpHeaders.IF_NONE_MATCH);
        if (held != null && held.contains(tag)) {
            request.response()
                    .putHeader(Headers.VERSION, Long.toString(cut.version()))
                    .putHeader(Headers.PINNED_FOR_MS, Long.toString(cut.pinnedForMs()));
            reply(exchange, 304, tag, Buffer.buffer(0));
            return;
        }
        if (held != null) {
            requireNotLost(catalog, held, cut.tables().get(0).catalogId());
        }
        long tableBytes = memoryOf(cut);
        if (tableBytes > MAX_TABLE_BYTES_CACHED) {
            ReplyMemory.Reservation memory = exchange.replyMemory();
            encodeOffLoop(
                    exchange,
                    cut,
                    () -> JsonReply.encode(shape.of(cut), memory),
                    body -> reply(exchange, 200, tag, body));
        } else {
            sendFromCache(exchange, cut, shape, tag, tableBytes);
        }
    }

    private void sendFromCache(HttpExchange exchange, Cut cut, Shape shape, String tag, long tableBytes) {
        List<TableJson> tables = new ArrayList<>(cut.tables().size());
        for (Table table : cut.tables()) {
            tables.add(cache.json(table));
        }
        boolean gzip = acceptsGzip(exchange.request()) && claimCompressed(tables);
        long work = 0;
        for (TableJson table : tables) {
            work += table.workLeft(gzip);
        }
        Consumer<Buffer> send = body -> {
            if (gzip) {
                exchange.request().response().putHeader(HttpHeaders.CONTENT_ENCODING, GZIP);
            }
            reply(exchange, 200, tag, body);
        };
        if (work <= MAX_WORK_ON_LOOP && tableBytes <= MAX_TABLE_BYTES_ON_LOOP) {
            send.accept(assemble(cut, tables, shape, gzip));
            return;
        }
        ReplyMemory.Reservation memory = exchange.replyMemory();
        List<Supplier<TableJson>> later = new ArrayList<>(tables.size());
        for (int i = 0; i < tables.size(); i++) {
            later.add(tables.get(i).weakly(cut.tables().get(i)));
        }
        Supplier<Buffer> encode = () -> {
            Buffer body = assemble(cut, later.stream().map(Supplier::get).toList(), shape, gzip);
            memory.growTo(body.length());
            return body;
        };
        encodeOffLoop(exchange, cut, encode, send);
    }

    private void encodeOffLoop(HttpExchange exchange, Cut cut, Supplier<Buffer> encode, Consumer<Buffer> send) {
        reads.offLoop(exchange, encode, exchange.replyMemory().retain(cut.tables()), send);
    }

    private static boolean claimCompressed(List<TableJson> tables) {
        return tables.stream().allMatch(TableJson::isShared) && tables.stream().allMatch(TableJson::claimCompressed);
    }

    private static boolean acceptsGzip(HttpServerRequest request) {
        String accepted = request.getHeader(HttpHeaders.ACCEPT_ENCODING);
        return accepted != null && ACCEPTS_GZIP.matcher(accepted).find();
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

    /** A client that holds a lost version would otherwise be given an older table, and never learn of the restore. */
    private static void requireNotLost(CatalogView catalog, String heldTags, CatalogId id) {
        Matcher tag = ENTITY_TAG.matcher(heldTags);
        while (tag.find()) {
            if (tag.group(1).equals(id.toString())) {
                catalog.requireNotLost(Long.parseLong(tag.group(2)));
            }
        }
    }

    private static long memoryOf(Cut cut) {
        long bytes = 0;
        for (Table table : cut.tables()) {
            bytes += Lineage.bytesOf(table);
        }
        return bytes;
    }

    private static Buffer assemble(Cut cut, List<TableJson> tables, Shape shape, boolean gzip) {
        byte[] head = ("{\"version\":" + cut.version() + ",\"pinned_for_ms\":" + cut.pinnedForMs() + ","
                        + shape.beforeTables)
                .getBytes(US_ASCII);
        byte[] tail = shape.afterTables.getBytes(US_ASCII);
        int bytes = head.length + tail.length;
        for (TableJson table : tables) {
            bytes += BETWEEN_TABLES.length + (gzip ? table.compressed() : table.plain()).length;
        }
        if (gzip) {
            GzipSplicer splicer = new GzipSplicer(bytes, tables.size() + 1);
            for (int i = 0; i < tables.size(); i++) {
                splicer.addText(i == 0 ? head : BETWEEN_TABLES);
                splicer.addCompressed(tables.get(i).plain(), 1, tables.get(i).compressed());
            }
            return splicer.finishWith(tail);
        }
        Buffer body = Buffer.buffer(bytes);
        for (int i = 0; i < tables.size(); i++) {
            byte[] object = tables.get(i).plain();
            body.appendBytes(i == 0 ? head : BETWEEN_TABLES).appendBytes(object, 1, object.length - 1);
        }
        return body.appendBytes(tail);
    }
}
