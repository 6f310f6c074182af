package io.fedcat.server.http;

import io.fedcat.catalog.CatalogView;
import io.fedcat.catalog.access.Rights;
import io.fedcat.model.Limits;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.stream.Wanted;
import io.fedcat.model.table.TableName;
import io.fedcat.server.query.Query;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.internal.buffer.BufferInternal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Serves cuts. The newest come from an {@link EncodedTables}; older ones are rebuilt from history. */
final class CutEndpoints {
    private static final CharSequence BINARY = HttpHeaders.createOptimized(CutPart.MEDIA_TYPE);

    private final ReadEndpoints reads;
    private final Metrics metrics;
    private final EncodedTables encoded;
    private final JsonCuts json;

    CutEndpoints(ReadEndpoints reads, Metrics metrics, EncodedTables encoded) {
        this.encoded = encoded;
        this.reads = reads;
        this.metrics = metrics;
        this.json = new JsonCuts(reads, metrics, encoded);
    }

    void ofTable(HttpExchange exchange) {
        reads.requireRoomForCut(exchange.principal());
        List<TableName> name = List.of(exchange.table());
        String pin = exchange.parameters().get("pin");
        if (pin != null) {
            reads.answer(exchange, Query.flatCutAtPin(pin, exchange.table()));
        } else {
            reads.whenFresh(exchange, name, catalog -> json.send(exchange, catalog, name, JsonCuts.Shape.FLAT));
        }
    }

    void ofTables(HttpExchange exchange) {
        reads.requireRoomForCut(exchange.principal());
        List<Wanted> wanted = new ArrayList<>(1);
        for (String table :
                Limits.some("table parameters", exchange.parameters().getAll("table"), Limits.TABLES_PER_CUT)) {
            wanted.add(parseWanted(table));
        }
        requireDistinct(wanted);
        List<TableName> names = namesOf(wanted);
        String pin = exchange.parameters().get("pin");
        String accept = exchange.request().getHeader(HttpHeaders.ACCEPT);

        if (pin == null && CutPart.MEDIA_TYPE.equals(accept)) {
            reads.whenFresh(exchange.principal(), exchange.requester(), 0, names, new HttpCut(exchange, wanted));
            return;
        }
        reads.whenFresh(exchange, pin == null ? names : List.of(), catalog -> {
            names.forEach(name -> exchange.rights().require(Privilege.READ, name));
            wanted.forEach(each -> catalog.requireNotLost(each.held()));
            if (pin == null) {
                json.send(exchange, catalog, names, JsonCuts.Shape.LIST);
            } else {
                reads.answerFromLatest(exchange, Query.cutAtPin(pin, names));
            }
        });
    }

    EncodedTables encodedTables() {
        return encoded;
    }

    private final class HttpCut extends BinaryCut {
        private final HttpExchange exchange;

        HttpCut(HttpExchange exchange, List<Wanted> wanted) {
            super(wanted, exchange.clientLevel(), encoded, metrics::cutServed);
            this.exchange = exchange;
        }

        @Override
        Rights rightsIn(CatalogView fresh) {
            exchange.authorize(fresh);
            return exchange.rights();
        }

        @Override
        ReplyMemory.Reservation memory() {
            return exchange.replyMemory();
        }

        @Override
        void send(Consumer<ByteWriter> body) {
            ByteWriter out = new ByteWriter();
            body.accept(out);
            send(Unpooled.wrappedBuffer(out.array(), 0, out.size()));
        }

        @Override
        void send(ByteBuf body) {
            exchange.send(200, BINARY, BufferInternal.buffer(body));
        }

        @Override
        public void fail(Throwable failure) {
            exchange.fail(failure);
        }
    }

    static List<TableName> namesOf(List<Wanted> wanted) {
        return wanted.size() == 1
                ? List.of(wanted.get(0).table())
                : wanted.stream().map(Wanted::table).toList();
    }

    private static Wanted parseWanted(String text) {
        int at = text.indexOf('@');
        return at < 0
                ? new Wanted(TableName.parse(text), 0)
                : new Wanted(
                        TableName.parse(text.substring(0, at)),
                        HttpExchange.parseNumber("a held version", text.substring(at + 1)));
    }

    /** Otherwise a short request could ask for the largest table 128 times, and exhaust the node's memory. */
    static void requireDistinct(List<Wanted> wanted) {
        if (wanted.size() == 1) {
            return;
        }
        Set<TableName> seen = new HashSet<>();
        for (Wanted each : wanted) {
            if (!seen.add(each.table())) {
                throw ErrorCode.MALFORMED.exception("expected each table once; found %s twice", each.table());
            }
        }
    }
}
