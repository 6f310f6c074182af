package io.fedcat.harness.torture.checks;

import static java.util.Objects.requireNonNull;

import io.fedcat.harness.torture.checks.model.Need;
import io.fedcat.harness.torture.history.Event.FailedRead;
import io.fedcat.harness.torture.history.Event.HistoryRead;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.History;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Compares what followers of a table's history were told with the commits that were saved. */
record FeedCheck(Evidence evidence, Findings findings) {
    private static final Pattern AFTER = Pattern.compile("after=(\\d+)");

    private record Told(long version, String author, List<Long> tokens) {}

    void run() {
        evidence.recording()
                .all(HistoryRead.class)
                .filter(read -> evidence.replay().covers(read.history().through()))
                .forEach(this::check);
        evidence.recording()
                .all(FailedRead.class)
                .filter(read -> read.problem() == ErrorCode.BELOW_HORIZON)
                .forEach(this::checkBelowHorizon);
    }

    private void check(HistoryRead read) {
        History history = read.history();
        // Unless the page is full, it must reach every commit that was saved before it was asked for.
        long through = history.entries().size() == read.limit()
                ? history.through()
                : Math.max(
                        history.through(), evidence.versions().least(read.call().sent()));
        List<Told> expected = evidence.replay().versions(read.table(), read.after(), through).stream()
                .map(version -> saved(read.table(), version))
                .toList();
        List<Told> told = history.entries().stream()
                .map(entry -> new Told(
                        entry.version(),
                        entry.author(),
                        entry.changes().stream().map(History.Note::token).toList()))
                .toList();
        findings.expect(
                Promise.NO_MISSED_CHANGE,
                told.equals(expected)
                        && history.through()
                                <= evidence.versions().most(read.call().received()),
                () -> "%s asked for %s after %d, and got through %d. Expected %s; found %s"
                        .formatted(read.call(), read.table(), read.after(), history.through(), expected, told));
    }

    private Told saved(TableName table, long version) {
        Commit commit = requireNonNull(evidence.ledger().commits().get(version)).commit();
        List<Long> tokens = commit.changes().stream()
                .filter(change -> change.table().equals(table))
                .map(change -> Need.of(Commit.of(commit.author(), change)))
                .map(needs -> needs.isEmpty() ? 0 : needs.get(0).token())
                .toList();
        return new Told(version, commit.author(), tokens);
    }

    private void checkBelowHorizon(FailedRead read) {
        Matcher after = AFTER.matcher(read.uri());
        findings.expect(
                Promise.NO_MISSED_CHANGE,
                after.find()
                        && Long.parseLong(after.group(1))
                                < evidence.horizons().most(read.call().received()),
                () -> "the horizon had not got that far: " + read);
    }
}
