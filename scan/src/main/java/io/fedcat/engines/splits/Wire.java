package io.fedcat.engines.splits;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.OriginColumns;
import io.fedcat.data.row.Values;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Table;
import io.fedcat.stores.cached.Sieve;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Scans and splits as bytes, which an engine can send to its workers in whatever way it has. A worker needs nothing else
 * to read them, and never calls the catalog. Both ends must run the same build.
 */
@SuppressWarnings("EnumOrdinal") // Nothing is stored, and both ends have the same enums.
public final class Wire {
    private enum FilterKind {
        AND,
        OR,
        COMPARE
    }

    private enum SplitKind {
        FILE,
        CACHE,
        LANES,
        LANE
    }

    private Wire() {}

    public static byte[] encode(TableScan scan) {
        List<Column> schema = scan.table().schema().columns();
        ByteWriter out = new ByteWriter()
                .bytes(Json.write(scan.table()))
                .list(scan.columns(), (same, column) -> same.number(schema.indexOf(column)));
        write(out, scan.filter(), schema);
        return out.toArray();
    }

    public static TableScan decodeScan(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        Table table = Json.readReply(in.bytes(), Table.class);
        List<Column> schema = table.schema().columns();
        return new TableScan(table, in.list(same -> same.oneOf(schema)), readFilter(in, schema));
    }

    /** A file's ranges stay behind, since they have done their work. Only those of its origins are still needed. */
    public static byte[] encode(Split split) {
        ByteWriter out = new ByteWriter().text(split.source());
        if (split instanceof Split.OfFile ofFile) {
            write(out.number(SplitKind.FILE.ordinal()), ofFile.file());
        } else if (split instanceof Split.OfCache cached) {
            write(out.number(SplitKind.CACHE.ordinal()), cached.file());
            out.list(cached.ranges(), Wire::write).flag(cached.whole());
            cached.sieve().write(out);

        } else if (split instanceof Split.OfLanes lanes) {
            out.number(SplitKind.LANES.ordinal()).list(lanes.ranges(), Wire::write);
        } else {
            write(out.number(SplitKind.LANE.ordinal()), ((Split.OfLane) split).range());
        }
        return out.toArray();
    }

    public static Split decodeSplit(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        String source = in.text();
        return switch (in.oneOf(List.of(SplitKind.values()))) {
            case FILE -> new Split.OfFile(source, readFile(in));
            case CACHE -> new Split.OfCache(source, readFile(in), in.list(Wire::readRange), in.flag(), Sieve.read(in));
            case LANES -> new Split.OfLanes(source, in.list(Wire::readRange));
            case LANE -> new Split.OfLane(source, readRange(in));
        };
    }

    private static void write(ByteWriter out, DataFile file) {
        out.text(file.path()).number(file.rows()).number(file.bytes()).text(file.digest());
        for (Column origin : OriginColumns.ALL) {
            DataFile.Range range = file.rangeOf(origin.id());
            out.flag(range != null);
            if (range != null) {
                out.text(Values.text(range.least())).text(Values.text(range.most()));
            }
        }
    }

    private static DataFile readFile(ByteReader in) {
        String path = in.text();
        long rows = in.number();
        long bytes = in.number();
        String digest = in.text();
        Map<Integer, DataFile.Range> ranges = new HashMap<>();
        for (Column origin : OriginColumns.ALL) {
            if (in.flag()) {
                ranges.put(
                        origin.id(),
                        new DataFile.Range(Values.fit(in.text(), origin.type()), Values.fit(in.text(), origin.type())));
            }
        }
        return new DataFile(path, rows, bytes, ranges, digest);
    }

    private static void write(ByteWriter out, LaneRange range) {
        out.number(range.lane()).number(range.from()).number(range.to()).number(range.revision());
    }

    private static LaneRange readRange(ByteReader in) {
        return new LaneRange(in.upTo(Integer.MAX_VALUE), in.number(), in.number(), in.number());
    }

    private static void write(ByteWriter out, Filter filter, List<Column> schema) {
        if (filter instanceof Filter.And and) {
            out.number(FilterKind.AND.ordinal()).list(and.parts(), (same, part) -> write(same, part, schema));
        } else if (filter instanceof Filter.Or or) {
            out.number(FilterKind.OR.ordinal()).list(or.parts(), (same, part) -> write(same, part, schema));
        } else {
            Filter.Compare compare = (Filter.Compare) filter;
            out.number(FilterKind.COMPARE.ordinal())
                    .number(schema.indexOf(compare.column()))
                    .number(compare.operator().ordinal())
                    .text(Values.text(compare.value()));
        }
    }

    private static Filter readFilter(ByteReader in, List<Column> schema) {
        return switch (in.oneOf(List.of(FilterKind.values()))) {
            case AND -> new Filter.And(in.list(same -> readFilter(same, schema)));
            case OR -> new Filter.Or(in.list(same -> readFilter(same, schema)));
            case COMPARE -> Filter.compare(in.oneOf(schema), in.oneOf(List.of(Filter.Operator.values())), in.text());
        };
    }
}
