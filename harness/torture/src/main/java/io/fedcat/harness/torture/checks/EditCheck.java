package io.fedcat.harness.torture.checks;

import static java.util.Objects.requireNonNull;

import io.fedcat.harness.torture.checks.model.Dictionary;
import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Cargo;
import io.fedcat.harness.torture.history.Errand;
import io.fedcat.harness.torture.history.Event.ChangesRead;
import io.fedcat.harness.torture.history.Event.Scan;
import io.fedcat.harness.torture.history.Event.Sent;
import io.fedcat.harness.torture.history.Event.Told;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recording;
import io.fedcat.harness.torture.history.Route;
import io.fedcat.harness.torture.history.Tally;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Applies an edited table's records and errands to a {@link Dictionary} in the order of their commits, and compares each scan with that. It reads
 * no dead file, and hand-offs and folds play no part in it.
 */
final class EditCheck {
    private final Evidence evidence;
    private final Findings findings;
    private final TableName table;
    private final Dictionary rows = new Dictionary();
    private final Map<Long, Sent.Entry> byPlace = new HashMap<>();
    private final Map<String, Told> saved = new HashMap<>();
    private Map<Long, Sent.Entry> followed = Map.of();
    private long version;

    private EditCheck(Evidence evidence, Findings findings, TableName table) {
        this.evidence = evidence;
        this.findings = findings;
        this.table = table;
    }

    static Set<TableName> tablesIn(Recording recording) {
        return recording.all(Sent.class).map(Sent::table).collect(Collectors.toCollection(LinkedHashSet::new));
    }

    static void run(Evidence evidence, Findings findings) {
        tablesIn(evidence.recording()).forEach(table -> new EditCheck(evidence, findings, table).check());
    }

    private void check() {
        Recording recording = evidence.recording();
        recording.all(Sent.class).filter(sent -> sent.table().equals(table)).forEach(sent -> {
            for (int i = 0; i < sent.entries().size(); i++) {
                byPlace.put(
                        Cargo.id(sent.lane(), sent.from() + i), sent.entries().get(i));
            }
        });
        NavigableMap<Long, List<Runnable>> due = new TreeMap<>();
        recording
                .all(Scan.class)
                .filter(scan -> scan.table().equals(table) && scan.failure() == null)
                .forEach(scan -> due.computeIfAbsent(scan.version(), at -> new ArrayList<>())
                        .add(() -> compare(scan)));
        recording
                .all(ChangesRead.class)
                .filter(read -> read.table().equals(table))
                .forEach(read -> due.computeIfAbsent(read.version(), at -> new ArrayList<>())
                        .add(() -> checkChanges(read)));
        List<Told> answers = recording
                .all(Told.class)
                .filter(told -> told.table().equals(table))
                .toList();
        answers.stream()
                .filter(told -> told.rows() == 0 && told.version() > 0)
                .forEach(told -> due.computeIfAbsent(told.version(), at -> new ArrayList<>())
                        .add(() -> checkMiss(told)));
        due.forEach((at, checks) -> {
            if (evidence.replay().covers(at)) {
                advanceTo(at);
                checks.forEach(Runnable::run);
            }
        });
        if (evidence.replay().covers(Long.MAX_VALUE)) {
            advanceTo(Long.MAX_VALUE);
            answers.forEach(this::checkAnswer);
            saved.keySet().stream()
                    .filter(author -> Errand.by(author).orElseThrow().kind() != Errand.Kind.CORRECT)
                    .forEach(author -> findings.count("saved statements whose senders never learnt that"));
        }
    }

    private void advanceTo(long wanted) {
        for (long next : evidence.replay().versions(table, version, wanted)) {
            Commit commit =
                    requireNonNull(evidence.ledger().commits().get(next)).commit();
            for (Change change : commit.changes()) {
                if (change instanceof Publish publish) {
                    publish.ranges().forEach(this::publish);
                }
            }
            if (commit.changes().stream().anyMatch(change -> change instanceof Edit || change instanceof Correct)) {
                Errand.by(commit.author()).ifPresent(errand -> apply(errand, next));
            }
        }
        version = wanted;
    }

    private void publish(LaneRange range) {
        for (long position = range.from(); position < range.to(); position++) {
            Sent.Entry entry = byPlace.get(Cargo.id(range.lane(), position));
            if (entry == null) {
                findings.violated(
                        Promise.EVERY_ROW_ONCE,
                        "%s of %s was published beyond its last record".formatted(range, table));
                return;
            }
            rows.publish(entry);
        }
    }

    private void apply(Errand errand, long at) {
        Told truth = new Told(table, errand.author(), rows.matches(errand).size(), at);
        Told earlier = saved.put(errand.author(), truth);
        findings.expect(
                Promise.ONE_COMMIT, earlier == null, () -> "%s was saved again after %s".formatted(truth, earlier));
        findings.expect(
                promiseAt(at),
                truth.rows() > 0,
                () -> "%s was saved at version %s of %s, which had no row for it to change or no room for its key"
                        .formatted(errand, at, table));
        rows.apply(errand);
        findings.count("errands saved in %s: %s".formatted(table.name(), errand.kind()));
    }

    private void checkMiss(Told told) {
        List<Long> matches = rows.matches(Errand.by(told.author()).orElseThrow());
        findings.expect(promiseAt(version), matches.isEmpty(), () -> "%s missed the rows %s".formatted(told, matches));
    }

    /** No row returns to earlier values, so the new rows are those that differ from the last run's. Only a warned correction may be left out. */
    private void checkChanges(ChangesRead read) {
        Map<Long, Sent.Entry> before = followed;
        followed = rows.entries();
        Set<Sent.Entry> owed = new HashSet<>(followed.values());
        before.values().forEach(owed::remove);
        List<Sent.Entry> surplus = new ArrayList<>(read.rows());
        surplus.removeIf(owed::remove);
        owed.removeIf(row -> read.corrected() && before.containsKey(row.id()));
        findings.count("runs of changes compared in " + table.name());
        findings.expect(
                Promise.EACH_CHANGE_ONCE,
                owed.isEmpty() && surplus.isEmpty(),
                () -> "the changes of %s from version %s to %s lack %s, and should not have %s"
                        .formatted(table, read.after(), read.version(), owed, surplus));
    }

    private void checkAnswer(Told told) {
        Told truth = saved.remove(told.author());
        findings.expect(
                Promise.ONE_COMMIT,
                told.rows() == 0 ? truth == null : told.equals(truth),
                () -> "%s, but the catalog saved %s".formatted(told, truth == null ? "nothing" : truth));
    }

    private void compare(Scan scan) {
        Route route = scan.route();
        String way = route == null ? "stores" : route.kind().name().toLowerCase(Locale.ROOT);
        findings.count("scans of %s compared through the %s".formatted(table.name(), way));
        Map<Integer, Tally> expected = rows.tallies();
        findings.expect(
                promiseAt(version),
                expected.equals(scan.lanes()),
                () ->
                        "at version %s of %s, scanned through the %s by %s, expected the dictionary's %s rows; found %s that differ from them"
                                .formatted(
                                        version,
                                        table,
                                        way,
                                        Call.at(scan.finished()),
                                        count(expected),
                                        count(scan.lanes())));
    }

    private Promise promiseAt(long at) {
        boolean keyed = evidence.replay()
                .at(table, at)
                .filter(state -> state.table().keyed())
                .isPresent();
        return keyed ? Promise.EACH_KEY_ONCE : Promise.EDITS_LAST;
    }

    private static long count(Map<Integer, Tally> tallies) {
        return tallies.values().stream().mapToLong(Tally::rows).sum();
    }
}
