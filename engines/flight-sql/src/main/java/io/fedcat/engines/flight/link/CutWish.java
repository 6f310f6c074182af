package io.fedcat.engines.flight.link;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A runner's request for one cut of some tables. It has no credential with which to ask the catalog.
 *
 * @param held what it has of each table, which is not sent again if it is unchanged
 */
public record CutWish(List<Held> held) {
    private static final int MAX_BYTES = 1 << 20;

    /** All but the name are 0 for a table that the runner does not have. */
    public record Held(TableName name, long catalog, long id, long changedAt) {
        public static Held of(Table table) {
            return new Held(table.name(), table.catalogId().bits(), table.id(), table.changedAt());
        }
    }

    public static CutWish readFrom(Link link, int length) throws IOException {
        if (length < 0 || length > MAX_BYTES) {
            throw new IOException("expected the length of a request for a cut; found " + length);
        }
        ByteReader in = new ByteReader(link.readMessage(length));
        try {
            return new CutWish(in.list(each -> new Held(TableName.read(in), in.number(), in.number(), in.number())));
        } catch (RuntimeException e) {
            throw new IOException("expected a request for a cut; found other bytes", e);
        }
    }

    public byte[] bytes() {
        return new ByteWriter()
                .list(
                        held,
                        (out, table) -> TableName.write(out, table.name())
                                .number(table.catalog())
                                .number(table.id())
                                .number(table.changedAt()))
                .toArray();
    }

    public List<TableName> names() {
        return held.stream().map(Held::name).toList();
    }

    public byte[] answer(Cut cut) {
        ByteWriter out = new ByteWriter().number(cut.version()).number(cut.pinnedForMs());
        for (Held had : held) {
            Table table = cut.table(had.name());
            CutPart part = Held.of(table).equals(had) ? CutPart.UNCHANGED : CutPart.WHOLE;
            out.raw(part.encode(table, table)).number(table.restoredAt()).number(table.plainKeysThrough());
        }
        return out.toArray();
    }

    /** @param bases the tables that a wish was made of, or blank ones */
    public static Cut cutIn(byte[] answer, List<Table> bases) {
        ByteReader in = new ByteReader(answer);
        long version = in.number();
        long pinnedForMs = in.number();
        List<Table> tables = new ArrayList<>();
        for (Table base : bases) {
            Table table = requireNonNull(CutPart.decode(in, base));
            tables.add(new Table(
                    table.name(),
                    table.id(),
                    table.changedAt(),
                    table.schema(),
                    table.sources(),
                    table.catalogId(),
                    in.number(),
                    in.number()));
        }
        return new Cut(version, pinnedForMs, tables);
    }
}
