package io.fedcat.harness.torture.checks;

import static java.util.Objects.requireNonNull;

import io.fedcat.harness.torture.checks.model.TableState;
import io.fedcat.harness.torture.history.Event.CutRead;
import io.fedcat.harness.torture.history.Event.TableSeen;
import io.fedcat.harness.torture.history.Event.TablesRead;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.model.report.TableList;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Bounds;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares every cut with the replay of the saved commits. */
final class CutCheck {
    private record Compared(int number, long expectedChangedAt) {}

    /**
     * All that a reader acts on. The rest is the catalog's own bookkeeping, which need only be equal in equal cuts.
     *
     * @param firstValues for each log and column, the first position of each lane that shows a value
     */
    record Promised(Table table, Map<TableState.Added, LaneVector> firstValues) {}

    private interface MarkOf {
        long in(Source log, Field field, int lane);
    }

    private final Evidence evidence;
    private final Findings findings;
    private final Map<Compared, Boolean> compared = new HashMap<>();
    private final Map<List<?>, Table> firstSeen = new HashMap<>();
    private final Map<Long, List<?>> ownerOfId = new HashMap<>();

    CutCheck(Evidence evidence, Findings findings) {
        this.evidence = evidence;
        this.findings = findings;
    }

    void run() {
        evidence.recording().all(TableSeen.class).map(TableSeen::table).forEach(this::checkAlone);
        evidence.recording()
                .all(CutRead.class)
                .filter(cut -> evidence.replay().covers(cut.version()))
                .forEach(cut -> cut.tables().forEach(number -> compare(cut, number)));
        evidence.recording()
                .all(TablesRead.class)
                .filter(read -> evidence.replay().covers(read.list().version()))
                .forEach(this::checkListing);
    }

    private void checkAlone(Table table) {
        List<Integer> columns =
                table.schema().columns().stream().map(Column::id).toList();
        findings.expect(
                Promise.ONE_SCHEMA,
                table.sources().stream()
                        .allMatch(source -> source.mapping().stream()
                                .map(Field::column)
                                .toList()
                                .equals(columns)),
                () -> "the mappings do not match the schema in " + table);
        Table other = firstSeen.putIfAbsent(List.of(table.name(), table.changedAt()), table);
        findings.expect(
                Promise.ONE_VERSION, other == null, () -> "two cuts differ at one version: " + other + " and " + table);
        if (evidence.replay().covers(table.changedAt())) {
            evidence.replay().at(table.name(), table.changedAt()).ifPresent(state -> {
                List<?> owner = List.of(table.name(), state.createdAt());
                findings.expect(
                        Promise.ONE_VERSION,
                        ownerOfId.computeIfAbsent(table.id(), id -> owner).equals(owner),
                        () -> "table id " + table.id() + " was reused by " + owner);
            });
        }
    }

    private void compare(CutRead cut, int number) {
        Table seen = evidence.recording().table(number);
        TableState expected = evidence.replay().at(seen.name(), cut.version()).orElse(null);
        if (expected == null) {
            findings.violated(Promise.ONE_VERSION, "no saved commit had created " + seen.name() + " by " + cut);
            return;
        }
        boolean same = compared.computeIfAbsent(
                new Compared(number, expected.table().changedAt()),
                key -> promised(seen).equals(promised(expected)));
        Submission last =
                requireNonNull(evidence.ledger().commits().get(expected.table().changedAt()));
        Supplier<String> difference = () -> "%s: %s. The last commit to the table was %s"
                .formatted(cut, difference(promised(expected), promised(seen)), last);
        findings.expect(Promise.ONE_VERSION, same, difference);
        if (last.commit().changes().size() > 1) {
            findings.expect(Promise.ALL_OR_NOTHING, same, difference);
        }
    }

    private void checkListing(TablesRead read) {
        for (TableList.Entry entry : read.list().tables()) {
            Optional<Long> expected = evidence.replay()
                    .at(entry.name(), read.list().version())
                    .map(state -> state.table().changedAt());
            findings.expect(
                    Promise.READS_ARE_FRESH,
                    expected.equals(Optional.of(entry.changedAt())),
                    () -> "expected %s to have changed at %s in %s".formatted(entry.name(), expected, read));
        }
    }

    private static String difference(Promised expected, Promised seen) {
        Function<Promised, List<?>> parts = promised -> Stream.of(
                        Stream.of(promised.table.schema()),
                        promised.firstValues.entrySet().stream(),
                        promised.table.sources().stream().map(source -> List.of(source.name(), source.bounds())),
                        promised.table.sources().stream()
                                .map(source -> List.of(source.name(), source.location(), source.mapping())),
                        Stream.of("changed_at " + promised.table.changedAt()))
                .flatMap(Function.identity())
                .toList();
        List<?> missing = new ArrayList<>(parts.apply(expected));
        missing.removeAll(parts.apply(seen));
        List<?> extra = new ArrayList<>(parts.apply(seen));
        extra.removeAll(parts.apply(expected));
        return "expected " + seen.table.name() + " to have " + missing + "; found " + extra;
    }

    static Promised promised(Table seen) {
        Map<List<?>, Map<Integer, Long>> byLane = new HashMap<>();
        return promised(
                seen,
                (log, field, lane) -> byLane.computeIfAbsent(
                                List.of(log.name(), lane), unused -> log.marks().firstPositions(lane))
                        .getOrDefault(field.column(), 0L));
    }

    static Promised promised(TableState expected) {
        return promised(expected.table(), expected::shownMark);
    }

    private static Promised promised(Table table, MarkOf marks) {
        Map<TableState.Added, LaneVector> firstValues = new HashMap<>();
        for (Source source : table.sources()) {
            source.mapping()
                    .forEach(field -> firstValues.put(
                            new TableState.Added(source.name(), field.column()),
                            firstVisibleValues(source, field, marks)));
        }
        List<Source> sources = table.sources().stream().map(CutCheck::promised).toList();
        return new Promised(new Table(table.name(), 0, table.changedAt(), table.schema(), sources), firstValues);
    }

    private static Source promised(Source source) {
        List<Field> mapping = source.mapping().stream()
                .map(field -> new Field(field.column(), field.name(), 0, false))
                .toList();
        Bounds bounds = source.bounds();
        if (bounds instanceof FileBounds files && files.snapshot() != null) {
            bounds = files.with(
                    new Snapshot(files.snapshot().id(), files.snapshot().metadata(), 0), files.manifests());
        }
        return new Source(source.name(), source.kind(), source.location(), source.fieldOffset(), mapping, bounds);
    }

    private static LaneVector firstVisibleValues(Source source, Field field, MarkOf marks) {
        if (source.kind() != SourceKind.LOG) {
            return LaneVector.EMPTY;
        }
        return LaneVector.of(IntStream.range(0, source.lanes().count())
                .mapToLong(lane -> Math.max(source.lanes().start().get(lane), marks.in(source, field, lane)))
                .toArray());
    }
}
