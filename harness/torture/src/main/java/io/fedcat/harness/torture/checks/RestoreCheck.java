package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.checks.model.TableState;
import io.fedcat.harness.torture.history.Event.Restored;
import io.fedcat.harness.torture.history.Event.Resumed;
import io.fedcat.harness.torture.history.Event.TableSeen;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.table.Table;
import java.util.List;
import java.util.Optional;

/** Compares what came out of each backup with the commits that were saved. */
record RestoreCheck(Evidence evidence, Findings findings) {
    void run() {
        evidence.recording().all(Restored.class).forEach(this::check);
        List<Resumed> resumed = evidence.recording().all(Resumed.class).toList();
        if (!resumed.isEmpty()) {
            Resumed before = highestOfTheOldCluster();
            for (Resumed next : resumed) {
                expectAbove(before, next);
                before = next;
            }
        }
    }

    private Resumed highestOfTheOldCluster() {
        return new Resumed(
                evidence.versions().least(Long.MAX_VALUE),
                evidence.ledger()
                        .of(AcquireClaim.class)
                        .flatMap(asked -> asked.receipt(Receipt.Granted.class).stream())
                        .mapToLong(granted -> granted.claim().token())
                        .max()
                        .orElse(0),
                evidence.recording()
                        .all(TableSeen.class)
                        .mapToLong(seen -> seen.table().id())
                        .max()
                        .orElse(0));
    }

    private void expectAbove(Resumed before, Resumed next) {
        findings.expect(
                Promise.RESTORE_REUSES_NOTHING,
                next.version() > before.version() && next.token() > before.token() && next.tableId() > before.tableId(),
                () -> "%s came after %s".formatted(next, before));
    }

    private void check(Restored restored) {
        long version = restored.backupVersion();
        Optional<Submission> missed = evidence.ledger().commits().tailMap(version, false).values().stream()
                .filter(saved -> saved.decided() < restored.call().sent())
                .findFirst();
        findings.expect(
                Promise.BACKUP_IS_ONE_VERSION,
                missed.isEmpty(),
                () -> "the backup of %s has version %d, and lacks %s".formatted(restored.call(), version, missed));
        findings.expect(
                Promise.RESTORE_REUSES_NOTHING,
                restored.version() > evidence.versions().least(Long.MAX_VALUE),
                () -> "the backup of %s was restored at version %d".formatted(restored.call(), restored.version()));
        if (evidence.replay().covers(version)) {
            restored.tables().forEach(table -> compare(restored, table));
        }
    }

    private void compare(Restored restored, Table found) {
        Optional<TableState> expected = evidence.replay().at(found.name(), restored.backupVersion());
        findings.expect(
                Promise.BACKUP_IS_ONE_VERSION,
                expected.map(state -> content(CutCheck.promised(state)))
                        .equals(Optional.of(content(CutCheck.promised(found)))),
                () -> "the backup of %s has version %d. Expected %s; found %s"
                        .formatted(restored.call(), restored.backupVersion(), expected, found));
    }

    private static List<?> content(CutCheck.Promised promised) {
        return List.of(promised.table().schema(), promised.table().sources(), promised.firstValues());
    }
}
