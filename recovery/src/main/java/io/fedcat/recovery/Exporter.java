package io.fedcat.recovery;

import com.fasterxml.sort.DataReader;
import io.fedcat.data.disk.Disk;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.Values;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.recovery.Comparison.Verdict;
import io.fedcat.stores.ParquetFiles;
import io.fedcat.workers.origin.Origins;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes what a {@link Comparison} finds. It calls a row missing only if ingesting it would double nothing that the table shows, also
 * under another origin: the row may have been sent again, or have been moved under another name of its log.
 */
final class Exporter {
    private final KeptData data;
    private final Comparison comparison;

    /** The places of the table's columns. */
    private final List<Integer> all;

    /** See {@link Comparison#mayHaveLivedOn}. */
    private final Sieve livingKeys = new Sieve();

    Exporter(KeptData data, Comparison comparison) {
        this.data = data;
        this.comparison = comparison;
        this.all = IntStream.range(
                        0,
                        data.table()
                                .map(table -> table.schema().columns().size())
                                .orElse(0))
                .boxed()
                .toList();
    }

    /** @param doubts see {@link UnknownPast} */
    Export write(Path directory, List<String> doubts) throws IOException {
        if (!Disk.list(directory).isEmpty()) {
            throw new RecoveryRefusedException(
                    "expected %s to be new or empty, so that two exports are not mixed; found files in it"
                            .formatted(directory));
        }
        Disk.createDirectories(directory);
        try (Spill lacking = new Spill();
                Spill missing = new Spill();
                Spill other = new Spill();
                Spill deleted = new Spill();
                Spill died = new Spill()) {
            List<Integer> keys = comparison.columns().keys();
            // Without a key, only all of its values can show that a loaded row has been loaded again.
            List<Integer> compared = keys.isEmpty() ? all : keys;
            Revived revived = new Revived(died);
            Set<String> sources = data.knownSources();
            Sieve lackingKeys = new Sieve();
            comparison.run((verdict, copy) -> {
                revived.take(copy);
                if (comparison.mayHaveLivedOn(copy.origin())) {
                    livingKeys.add(keyOf(copy.values(), keys));
                }
                // An edit kills the row that it updates too, which only the key can show.
                boolean mayBeReplaced =
                        verdict == Verdict.DELETED && copy.kind() == RowCopy.Kind.SHOWN && !keys.isEmpty();
                if (verdict != Verdict.MISSING && !mayBeReplaced) {
                    (verdict == Verdict.DELETED ? deleted : other).add(copy);
                } else if (keys.isEmpty()
                        && (compared.isEmpty() || !copy.isOfAnEdit() || comparison.isUnproved(copy))) {
                    boolean isKnown = copy.isOfAnEdit()
                            ? !comparison.isUnproved(copy)
                            : sources.isEmpty()
                                    || sources.contains(copy.origin().source());
                    (isKnown ? missing : other).add(copy);
                } else {
                    String key = keyOf(copy.values(), compared);
                    lackingKeys.add(key);
                    lacking.add(copy.in(key).as(mayBeReplaced ? RowCopy.Kind.DELETION : copy.kind()));
                }
            });
            if (lacking.count() > 0) {
                addShownKeys(data.table().orElseThrow(), compared, lackingKeys, lacking);
                KeyVerdicts verdicts =
                        new KeyVerdicts(comparison, data.stores(), data.table().orElseThrow());
                lacking.forEachSorted(copy -> verdicts.next(copy)
                        .ifPresent(verdict -> (switch (verdict) {
                                    case MISSING -> missing;
                                    case OTHER -> other;
                                    case DELETED -> livingKeys.mayHave(copy.group()) ? other : deleted;
                                })
                                .add(copy)));
            }
            revived.forEach(other::add);
            // The last to appear, since a script may ingest it without looking at the others.
            long others = write(directory, "other", other);
            long deletions = write(directory, "deleted", deleted);
            boolean isSure = doubts.isEmpty();
            long lacked = write(directory, isSure ? "missing" : "unsure", missing);
            return new Export(
                    isSure ? lacked : 0, isSure ? 0 : lacked, others, deletions, comparison.unreadable(), doubts);
        }
    }

    /** How many rows {@link #write} would give. */
    long count() throws IOException {
        LongAdder rows = new LongAdder();
        try (Spill died = new Spill()) {
            Revived revived = new Revived(died);
            comparison.run((verdict, copy) -> {
                revived.take(copy);
                rows.increment();
            });
            revived.forEach(row -> rows.increment());
        }
        return rows.sum();
    }

    /** A load that is repeated brings back its rows that had been deleted or updated since, under any origins. */
    private final class Revived {
        /** The dead rows of edits and the table's equal rows, grouped by their values. */
        private final Spill died;

        private final Sieve diedValues = new Sieve();

        /** The table's rows that the export has already. */
        private final Origins named = new Origins();

        Revived(Spill died) {
            this.died = died;
        }

        /** Takes each row that the comparison finds. */
        void take(RowCopy copy) {
            if (copy.kind() == RowCopy.Kind.SHOWN) {
                named.add(copy.origin());
            } else if (!all.isEmpty()
                    && copy.kind() == RowCopy.Kind.KEPT
                    && copy.isOfAnEdit()
                    && comparison.diedInALostHistory(copy)) {
                String values = keyOf(copy.values(), all);
                diedValues.add(values);
                died.add(copy.in(values));
            }
        }

        void forEach(Consumer<RowCopy> action) throws IOException {
            if (died.count() == 0) {
                return;
            }
            addShownKeys(data.table().orElseThrow(), all, diedValues, died);
            Deque<RowCopy> equals = new ArrayDeque<>();
            died.forEachSorted(copy -> {
                if (!equals.isEmpty() && !equals.getFirst().group().equals(copy.group())) {
                    equals.clear();
                }
                if (copy.kind() == RowCopy.Kind.SHOWN) {
                    equals.add(copy);
                }
                while (copy.kind() == RowCopy.Kind.KEPT && !equals.isEmpty()) {
                    RowCopy shown = equals.remove();
                    if (shown.isOfAnEdit() && comparison.mayRepeat(shown, copy) && named.add(shown.origin())) {
                        action.accept(shown);
                    }
                }
            });
        }
    }

    private void addShownKeys(Table table, List<Integer> keys, Sieve wanted, Spill into) {
        List<Column> columns = keys.stream().map(table.schema().columns()::get).toList();
        new ShownRows(data.stores(), table, misfit -> {})
                .withColumns(
                        columns,
                        row -> {
                            String key = keyOf(ExportColumns.valuesOf(row, keys), keys);
                            if (wanted.mayHave(key)) {
                                into.add(new RowCopy(
                                        key,
                                        RowCopy.Kind.SHOWN,
                                        table.id(),
                                        row.origin(),
                                        "",
                                        0,
                                        table.restoredAt(),
                                        ExportColumns.valuesOf(row, keys)));
                            }
                        },
                        dead -> {
                            if (comparison.mayHaveLivedOn(dead.origin())) {
                                livingKeys.add(keyOf(ExportColumns.valuesOf(dead, keys), keys));
                            }
                        });
    }

    private static String keyOf(Map<Integer, Optional<String>> values, List<Integer> keys) {
        return keys.stream()
                .map(key -> values.getOrDefault(key, Optional.empty()))
                .map(value -> value.map(text -> text.length() + ":" + text).orElse("-"))
                .collect(Collectors.joining());
    }

    /** A directory gets its name once it is whole, so that an export that was cut short cannot pass for a smaller one. */
    private long write(Path directory, String name, Spill copies) throws IOException {
        Path draft = Files.createDirectory(directory.resolve("unfinished-" + name));
        List<Integer> places = comparison.columns().exported();
        List<Column> values = IntStream.range(0, places.size())
                .mapToObj(i -> comparison.columns().column(places.get(i), i + 1))
                .toList();
        List<Column> columns = new ArrayList<>(values);
        columns.add(new Column(columns.size() + 1, ParquetFiles.KEPT_IN, ColumnType.of(ColumnType.Kind.STRING), false));
        columns.add(
                new Column(columns.size() + 1, ParquetFiles.KEPT_TOKEN, ColumnType.of(ColumnType.Kind.LONG), false));
        DataReader<RowCopy> reader = copies.read();
        try {
            ParquetFiles.load().write(draft, columns, () -> next(reader, places, values));
        } finally {
            reader.close();
        }
        Disk.syncWithName(Files.move(draft, directory.resolve(name)));
        return copies.count();
    }

    private static @Nullable Row next(DataReader<RowCopy> reader, List<Integer> places, List<Column> columns) {
        RowCopy copy;
        try {
            copy = reader.readNext();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (copy == null) {
            return null;
        }
        @Nullable Object[] values = new Object[columns.size() + 2];
        for (int i = 0; i < columns.size(); i++) {
            ColumnType type = columns.get(i).type();
            values[i] = copy.value(places.get(i))
                    .map(text -> Values.fit(text, type))
                    .orElse(null);
        }
        values[columns.size()] = copy.place();
        values[columns.size() + 1] = copy.token();
        return Row.of(copy.origin(), 0, values);
    }
}
