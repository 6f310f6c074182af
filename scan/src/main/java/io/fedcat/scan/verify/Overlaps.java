package io.fedcat.scan.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.Values;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds keys that are both in an attached table and in another source. Attached rows have no origin, so only their keys
 * can show that they are counted twice. A table without a key is compared by the columns that the attached table has.
 *
 * <p>It keeps a hash of each key. When there are too many, it keeps half of the hashes, and so on. The same keys are then
 * sampled in every source, so an overlap of more than a small share of the rows is still found.
 */
final class Overlaps {
    static final int MAX_KEYS = 500_000;

    private final List<Source> sources;
    private final int[] keyColumns;
    private final int maxKeys;
    private final boolean isNeeded;

    /** For each sampled hash, a bit for each source that has it. */
    private final Map<Long, Integer> seenIn = new HashMap<>();

    /** A hash is sampled if this many of its lowest bits are zero. */
    private volatile int sampleBits;

    Overlaps(Table table, int maxKeys) {
        List<Column> columns = table.schema().columns();
        List<Column> compared = comparedColumns(table);
        this.sources = table.sources();
        this.keyColumns = IntStream.range(0, columns.size())
                .filter(i -> compared.contains(columns.get(i)))
                .toArray();
        this.maxKeys = maxKeys;
        this.isNeeded = sources.size() > 1 && sources.stream().anyMatch(Source::showsAttachedTable);
    }

    /** The key, or else the columns that no attached table lacks. */
    static List<Column> comparedColumns(Table table) {
        Set<Integer> absent = table.sources().stream()
                .filter(Source::showsAttachedTable)
                .flatMap(source -> source.mapping().stream())
                .filter(field ->
                        field.name().matches("\\d{10}") && Long.parseLong(field.name()) > Source.LAST_OWNER_FIELD)
                .map(Field::column)
                .collect(Collectors.toSet());
        List<Column> all = table.schema().columns();
        return Stream.<Predicate<Column>>of(Column::key, column -> !absent.contains(column.id()))
                .map(counts -> all.stream().filter(counts).toList())
                .filter(columns -> !columns.isEmpty())
                .findFirst()
                .orElse(all);
    }

    /**
     * @param source its index among the table's sources
     * @param rows with all of the table's columns
     */
    void saw(int source, Batch rows) {
        for (int row = 0; isNeeded && row < rows.size(); row++) {
            long hash = hashOf(rows.row(row), keyColumns);
            if (isSampled(hash)) {
                record(hash, source);
            }
        }
    }

    synchronized List<Finding> findings() {
        Map<Integer, Long> keysBySources = new TreeMap<>();
        seenIn.values().stream()
                .filter(bits -> Integer.bitCount(bits) > 1)
                .forEach(bits -> keysBySources.merge(bits, 1L << sampleBits, Long::sum));
        List<Finding> findings = new ArrayList<>();
        keysBySources.forEach((bits, keys) -> {
            List<Source> sharing = IntStream.range(0, sources.size())
                    .filter(i -> (bits >> i & 1) == 1)
                    .mapToObj(sources::get)
                    .toList();
            if (sharing.stream().anyMatch(Source::showsAttachedTable)) {
                findings.add(new Finding(
                        Finding.Kind.OVERLAP,
                        keys,
                        "the sources %s have %s%d of their keys in common"
                                .formatted(
                                        sharing.stream().map(Source::name).toList(),
                                        sampleBits > 0 ? "about " : "",
                                        keys)));
            }
        });
        return findings;
    }

    private synchronized void record(long hash, int source) {
        if (isSampled(hash)) {
            seenIn.merge(hash, 1 << source, (old, added) -> old | added);
        }
        while (seenIn.size() > maxKeys) {
            sampleBits = sampleBits + 1;
            seenIn.keySet().removeIf(kept -> !isSampled(kept));
        }
    }

    private boolean isSampled(long hash) {
        return Long.numberOfTrailingZeros(hash) >= sampleBits;
    }

    /** 64 bits, since two of half a million keys would often have the same 32. */
    static long hashOf(Row row, int[] keyColumns) {
        long hash = 0;
        for (int column : keyColumns) {
            Object value = row.get(column);
            byte[] bytes = value instanceof ByteBuffer binary
                    ? Values.bytes(binary)
                    : String.valueOf(value).getBytes(UTF_8);
            for (byte each : bytes) {
                hash = mix(hash + each);
            }
            hash = mix(hash + (value == null ? -1000 : 1000));
        }
        return hash;
    }

    private static long mix(long value) {
        long mixed = (value ^ (value >>> 32)) * 0x9E3779B97F4A7C15L;
        return mixed ^ (mixed >>> 29);
    }
}
