package io.fedcat.workers.keyed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchColumn;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.BytesColumn;
import io.fedcat.stores.row.NestedColumn;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import io.fedcat.stores.row.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL leaves a long value out of an update that does not change it, and Debezium sends a placeholder. Such a record is published
 * dead, and the edit adds its row with that value from the key's last one.
 */
final class Completions {
    private static final String PLACEHOLDER = "__debezium_unavailable_value";

    /** As a text or bytes, and in the JSON of an array of texts, of bytes, of numbers or of UUIDs, and of an hstore. */
    private static final List<byte[]> PLACEHOLDERS = Stream.of(
                    PLACEHOLDER,
                    "[\"%s\"]".formatted(PLACEHOLDER),
                    "[\"%s\"]".formatted(Base64.getEncoder().encodeToString(PLACEHOLDER.getBytes(UTF_8))),
                    Arrays.toString(PLACEHOLDER.getBytes(UTF_8)).replace(" ", ""),
                    "[\"%s\"]".formatted(UUID.nameUUIDFromBytes(PLACEHOLDER.getBytes(UTF_8))),
                    "{\"%1$s\":\"%1$s\"}".formatted(PLACEHOLDER))
            .map(text -> text.getBytes(UTF_8))
            .toList();

    /** @param base the row that has the values of the missing columns */
    private record Partial(
            List<@Nullable Object> values,
            BitSet missing,
            @Nullable Origin base) {}

    private final Table table;
    private final boolean isDebezium;
    private final Origin first;
    private final List<Partial> partials = new ArrayList<>();

    Completions(Table table, Origin first) {
        this.table = table;
        this.isDebezium = table.schema().recordFormat() == Upsert.Format.DEBEZIUM;
        this.first = first;
    }

    int size() {
        return partials.size();
    }

    long withoutBase() {
        return partials.stream()
                .filter(partial -> partial.base == null && !partial.missing.isEmpty())
                .count();
    }

    /** Gives the origin that the completed row will have, or null if the record lacks nothing. */
    @Nullable
    Origin addIfPartial(Batch batch, int row, @Nullable Origin base) {
        BitSet missing = null;
        for (int column = 0; isDebezium && column < batch.columns().size(); column++) {
            if (isPlaceholder(batch.column(column), row)) {
                missing = missing == null ? new BitSet() : missing;
                missing.set(column);
            }
        }
        if (missing == null) {
            return null;
        }
        partials.add(new Partial(new ArrayList<>(batch.row(row).values()), missing, base));
        return originOf(partials.size() - 1);
    }

    /** @param withRecords the table as if the new records were published, since a base may be among them */
    Optional<BatchReader> rows(Stores stores, Table withRecords) {
        if (partials.isEmpty()) {
            return Optional.empty();
        }
        DeadSet.Builder stored = new DeadSet.Builder();
        partials.stream()
                .flatMap(partial -> Stream.ofNullable(partial.base))
                .filter(base -> !base.source().equals(Edits.SOURCE) || base.position() < first.position())
                .forEach(stored::add);
        Map<Origin, List<@Nullable Object>> bases = new ConcurrentHashMap<>();
        new LiveRows(stores, TableScan.of(withRecords)).forThose(stored.build(), batch -> {
            for (int row = 0; row < batch.size(); row++) {
                bases.put(batch.origin(row), batch.row(row).values());
            }
        });

        for (int i = 0; i < partials.size(); i++) {
            Partial partial = partials.get(i);
            List<@Nullable Object> base = partial.base == null ? null : bases.get(partial.base);
            if (base == null && partial.base != null) {
                throw new MissingDataException(
                        "expected the row of %s, whose values an update keeps; found none".formatted(partial.base));
            }
            partial.missing.stream()
                    .forEach(column -> partial.values.set(column, base == null ? null : base.get(column)));
            bases.put(originOf(i), partial.values);
        }
        Iterator<Partial> each = partials.iterator();
        RowReader completed = () -> each.hasNext() ? new Row(Origin.UNKNOWN, 0, each.next().values) : null;
        return Optional.of(
                BatchReader.of(Projection.all(table, table.editStore().orElseThrow()), completed));
    }

    private Origin originOf(int partial) {
        return first.plus(partial);
    }

    private static boolean isPlaceholder(BatchColumn column, int row) {
        if (column instanceof NestedColumn nested
                && (nested.entries(row) == 1 || nested.entries(row) == PLACEHOLDER.length())) {
            byte[] json = Values.text(requireNonNull(nested.get(row))).getBytes(UTF_8);
            return PLACEHOLDERS.stream().anyMatch(one -> Arrays.equals(one, json));
        }
        if (column instanceof BytesColumn bytes && bytes.length(row) >= PLACEHOLDER.length()) {
            for (byte[] one : PLACEHOLDERS) {
                if (Arrays.equals(
                        one, 0, one.length, bytes.data(), bytes.offset(row), bytes.offset(row) + bytes.length(row))) {
                    return true;
                }
            }
        }
        return false;
    }
}
