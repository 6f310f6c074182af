package io.fedcat.server.http;

import io.fedcat.catalog.CatalogView;
import io.fedcat.catalog.access.Rights;
import io.fedcat.catalog.tables.FoundTable;
import io.fedcat.catalog.tables.PackedCut;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.stream.Wanted;
import io.fedcat.model.table.Table;
import io.fedcat.server.read.Read;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * A request for a cut in the binary form, on a call stream or over HTTP. A usual cut is written straight into its reply. A
 * cut of several large tables is encoded one table in each step, so that it does not hold up its event loop.
 */
abstract class BinaryCut implements Read {
    /** Tables that take this much memory are encoded in about a tenth of a millisecond. */
    private static final long MAX_TABLE_BYTES_IN_ONE_STEP = 128 << 10;

    private final List<Wanted> wanted;
    private final FormatLevel client;
    private final EncodedTables encoded;
    private final IntConsumer served;

    /** What gives each part of a cut that takes several steps, from the tables as they were at its first step. */
    private List<Supplier<byte[]>> encoders = List.of();

    private Runnable releaseTables = () -> {};

    /** The cut's head, and then a part for each table that has been encoded. */
    private List<byte[]> parts = List.of();

    private long bytes;

    /** @param served is told the size of the cut */
    BinaryCut(List<Wanted> wanted, FormatLevel client, EncodedTables encoded, IntConsumer served) {
        this.wanted = wanted;
        this.client = client;
        this.encoded = encoded;
        this.served = served;
    }

    /** @throws CatalogException if the sender may not be served now */
    abstract Rights rightsIn(CatalogView fresh);

    /** The reservation for this reply alone. */
    abstract ReplyMemory.Reservation memory();

    abstract void send(Consumer<ByteWriter> body);

    abstract void send(ByteBuf body);

    @Override
    public final boolean step(CatalogView fresh) {
        if (parts.isEmpty()) {
            requireAllowed(fresh);
            if (fitsOneStep(fresh)) {
                send(out -> writeAll(fresh, out));
                return true;
            }
            begin(fresh);
        }
        boolean done = true;
        try {
            done = encodeNextTable();
            return done;
        } finally {
            if (done) {
                releaseTables.run();
            }
        }
    }

    /** Only the tables that must be encoded are kept. */
    private void begin(CatalogView fresh) {
        parts = new ArrayList<>(List.of(writeHead(fresh, new ByteWriter()).toArray()));
        bytes = parts.get(0).length;
        encoders = new ArrayList<>(wanted.size());
        List<Table> kept = new ArrayList<>();
        ByteWriter scratch = new ByteWriter();
        long copiedBytes = 0;
        for (Wanted each : wanted) {
            // Such cuts are the backlog after a fault. If they unpacked their tables, a node would be slowest just
            // then.
            FoundTable found = fresh.lookUp(each.table());
            PackedCut packed = found == null ? null : found.packed();
            if (packed != null) {
                packed.writeCut(each.held(), scratch.clear());
                copiedBytes += scratch.size();
                memory().growTo(copiedBytes);
                byte[] part = scratch.toArray();
                encoders.add(() -> part);
                continue;
            }
            Table table = found == null ? null : found.table();
            if (table == null || table.changedAt() == each.held()) {
                byte[] part = encoded.binary(table, each.held());
                encoders.add(() -> part);
            } else {
                kept.add(table);
                encoders.add(() -> encoded.binary(table, each.held()));
            }
        }
        releaseTables = memory().retain(kept);
    }

    /** Returns whether that was the last table, so that the cut has been sent. */
    private boolean encodeNextTable() {
        byte[] part = encoders.get(parts.size() - 1).get();
        parts.add(part);
        bytes += part.length;
        memory().growTo(bytes);
        if (parts.size() <= wanted.size()) {
            return false;
        }
        ByteBuf body = Unpooled.wrappedBuffer(parts.toArray(byte[][]::new));
        served.accept(body.readableBytes());
        send(body);
        return true;
    }

    /** All the checks come first, so that a forbidden cut costs no encoding. */
    private void requireAllowed(CatalogView fresh) {
        Rights rights = rightsIn(fresh);
        for (int i = 0; i < wanted.size(); i++) {
            rights.require(Privilege.READ, wanted.get(i).table());
        }
        for (int i = 0; i < wanted.size(); i++) {
            fresh.requireNotLost(wanted.get(i).held());
        }
        if (!client.has(fresh.level())) {
            for (Wanted each : wanted) {
                Table table = fresh.find(each.table());
                if (table != null) {
                    table.requireReadableBy(client);
                }
            }
        }
    }

    private boolean fitsOneStep(CatalogView fresh) {
        if (wanted.size() <= 1) {
            return true;
        }
        long tableBytes = 0;
        for (int i = 0; i < wanted.size() && tableBytes <= MAX_TABLE_BYTES_IN_ONE_STEP; i++) {
            Wanted each = wanted.get(i);
            tableBytes += encoded.bytesFor(fresh.lookUp(each.table()), each.held());
        }
        return tableBytes <= MAX_TABLE_BYTES_IN_ONE_STEP;
    }

    private void writeAll(CatalogView fresh, ByteWriter out) {
        int start = out.size();
        writeHead(fresh, out);
        for (Wanted each : wanted) {
            encoded.writeBinary(fresh.lookUp(each.table()), each.held(), out, memory());
        }
        served.accept(out.size() - start);
    }

    private static ByteWriter writeHead(CatalogView fresh, ByteWriter out) {
        return out.number(fresh.version()).number(fresh.clock().retentionMs());
    }
}
