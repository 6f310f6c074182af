package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.checks.model.TableState;
import io.fedcat.harness.torture.history.Amendment;
import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Cargo;
import io.fedcat.harness.torture.history.Event.Appended;
import io.fedcat.harness.torture.history.Event.Scan;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Route;
import io.fedcat.harness.torture.history.Tally;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Works out which real rows a version must show, from what was appended, published and corrected, and compares each
 * scan with that. Hand-offs and folds play no part in it, as they must change nothing.
 */
final class RowCheck {
    private final Evidence evidence;
    private final Findings findings;
    private final Map<String, List<Appended>> appended;
    private final NavigableMap<Long, Amendment> amendments = new TreeMap<>();

    RowCheck(Evidence evidence, Findings findings) {
        this.evidence = evidence;
        this.findings = findings;
        this.appended = evidence.recording().all(Appended.class).collect(Collectors.groupingBy(Appended::location));
        evidence.ledger()
                .commits()
                .forEach((version, saved) -> Amendment.by(saved.commit().author())
                        .ifPresent(amendment -> amendments.put(version, amendment)));
    }

    void run() {
        CacheDamage damage = new CacheDamage(evidence.recording());
        Set<TableName> edited = EditCheck.tablesIn(evidence.recording());
        evidence.recording().all(Scan.class).forEach(scan -> {
            if (damage.excuses(scan)) {
                findings.count("scans that failed on a cached file which the run had harmed");
            } else if (scan.finished() < scan.pinnedUntil()) {
                findings.expect(
                        Promise.DATA_IS_KEPT, scan.failure() == null, () -> "a pinned cut could not be read: " + scan);
            }
            // After its pin a scan may fail, but it still may not give other rows.
            if (scan.failure() == null
                    && !edited.contains(scan.table())
                    && evidence.replay().covers(scan.version())) {
                evidence.replay().at(scan.table(), scan.version()).ifPresent(state -> compare(scan, state));
            }
        });
    }

    private void compare(Scan scan, TableState state) {
        Route route = scan.route();
        if (route != null) {
            findings.count("scans compared through the " + route.kind().name().toLowerCase(Locale.ROOT));
        }
        List<Column> columns = state.table().schema().columns();
        Map<Integer, Tally> expected = expected(state, scan.version());
        Tally none = new Tally.Counter(columns.size()).tally();
        Set<Integer> lanes = new TreeSet<>(expected.keySet());
        lanes.addAll(scan.lanes().keySet());
        for (int lane : lanes) {
            Tally wanted = expected.getOrDefault(lane, none);
            Tally found = scan.lanes().getOrDefault(lane, none);
            String where = "at version %d of %s, scanned%s by %s, the rows born in lane %d"
                    .formatted(
                            scan.version(),
                            scan.table(),
                            route == null ? "" : " through " + route,
                            Call.at(scan.finished()),
                            lane);
            boolean sameRows = wanted.rows() == found.rows()
                    && wanted.sums().get(0).equals(found.sums().get(0));
            findings.expect(
                    Promise.EVERY_ROW_ONCE,
                    sameRows,
                    () -> "%s are not the %d expected; found %d".formatted(where, wanted.rows(), found.rows()));
            findings.expect(
                    Promise.MOVES_CHANGE_NO_ROW,
                    !sameRows || wanted.equals(found),
                    () -> where + " have wrong values in " + differing(columns, wanted, found));
        }
    }

    private Map<Integer, Tally> expected(TableState state, long version) {
        Map<Long, Amendment> amended = new HashMap<>();
        amendments
                .subMap(state.createdAt(), true, version, true)
                .values()
                .forEach(each -> amended.put(each.id(), each));
        Source log = state.table().sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG)
                .findFirst()
                .orElseThrow();
        Map<Integer, Tally.Counter> counters = new HashMap<>();
        for (Appended batch : appended.getOrDefault(log.location(), List.of())) {
            Tally.Counter counter = counters.computeIfAbsent(
                    batch.lane(), lane -> new Tally.Counter(log.mapping().size()));
            long published = Math.min(batch.to(), log.lanes().end().get(batch.lane()));
            for (long position = batch.from(); position < published; position++) {
                Amendment amendment = amended.get(Cargo.id(batch.lane(), position));
                if (amendment == null || amendment.amount() != null) {
                    counter.add(row(state, log, batch, position, amendment));
                }
            }
        }
        Map<Integer, Tally> tallies = new HashMap<>();
        counters.forEach((lane, counter) -> tallies.put(lane, counter.tally()));
        return tallies;
    }

    private static List<@Nullable Long> row(
            TableState state, Source log, Appended batch, long position, @Nullable Amendment amendment) {
        long id = Cargo.id(batch.lane(), position);
        List<@Nullable Long> values = new ArrayList<>();
        for (Field field : log.mapping()) {
            Integer salt = batch.salts().get(field.name());
            if (field.column() == Cargo.KEY_COLUMN) {
                values.add(id);
            } else if (field.column() == Cargo.AMOUNT_COLUMN && amendment != null) {
                values.add(amendment.amount());
            } else {
                values.add(
                        salt == null || position < state.mark(log, field, batch.lane()) ? null : Cargo.value(id, salt));
            }
        }
        return values;
    }

    private static List<Column> differing(List<Column> columns, Tally wanted, Tally found) {
        return IntStream.range(0, columns.size())
                .filter(i -> i >= found.sums().size()
                        || !wanted.sums().get(i).equals(found.sums().get(i)))
                .mapToObj(columns::get)
                .toList();
    }
}
