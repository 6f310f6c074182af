package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.checks.model.TableState;
import io.fedcat.harness.torture.faults.Releases;
import io.fedcat.harness.torture.history.Amendment;
import io.fedcat.harness.torture.history.Event.ClockRead;
import io.fedcat.harness.torture.history.Event.Setup;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import java.util.stream.Stream;

/** The refusals whose reason lies outside the tables: in the cluster's backups, or in a worker's release. */
record Excuses(Evidence evidence) {
    /** @param most the highest version at which it may have been refused */
    boolean cover(Submission refused, ErrorCode code, long most) {
        Commit commit = refused.commit();
        if (code == ErrorCode.NOTICE_NEEDED) {
            // Somebody else's cluster may have had a backup, and the editors leave no notices.
            return evidence.recording().all(Setup.class).noneMatch(Setup::ownCluster)
                    && changes(commit, Alter.class).anyMatch(alter -> reusesAKey(alter, most));
        }
        // Level 12 refuses such a hand-off, which is why the upgrade's steps have the workers go first.
        return code == ErrorCode.MALFORMED
                && commit.author().equals(Releases.EARLIER_WORKER)
                && mayHaveLeftLevel11By(refused.decided())
                && changes(commit, HandOff.class).anyMatch(this::leavesDeletedRowsUncounted);
    }

    private boolean reusesAKey(Alter alter, long most) {
        return alter.edits().stream()
                .anyMatch(edit -> (edit instanceof SchemaEdit.Add add
                                && !add.uniqueField()
                                && hadKey(alter.table(), add.column(), most))
                        || (edit instanceof SchemaEdit.Remap remap && hadKey(alter.table(), remap.field(), most)));
    }

    private boolean hadKey(TableName table, String key, long most) {
        return evidence.replay().versions(table, 0, most).stream()
                .flatMap(version -> evidence.replay().at(table, version).stream())
                .map(TableState::table)
                .flatMap(then -> then.sources().stream())
                .filter(source -> source.kind() == SourceKind.LOG)
                .flatMap(log -> log.mapping().stream())
                .anyMatch(field -> field.name().equals(key));
    }

    /** A run begins at the earlier release's level. */
    private boolean mayHaveLeftLevel11By(long time) {
        return evidence.recording()
                .all(ClockRead.class)
                .filter(read -> !read.clock().level().has(FormatLevel.LEVEL_12))
                .map(read -> read.call().sent())
                .max(Long::compare)
                .filter(lastSeen -> lastSeen <= time)
                .isPresent();
    }

    private boolean leavesDeletedRowsUncounted(HandOff handOff) {
        long deleted = handOff.ranges().stream()
                .mapToLong(range -> deletedIn(handOff, range))
                .sum();
        return deleted > 0
                && handOff.skipped() == 0
                && handOff.into() instanceof Destination.ToFiles files
                && files.rows() + deleted
                        == handOff.ranges().stream()
                                .mapToLong(LaneRange::length)
                                .sum();
    }

    private long deletedIn(HandOff handOff, LaneRange range) {
        return evidence.ledger().commits().values().stream()
                .map(Submission::commit)
                .filter(saved -> Amendment.by(saved.author())
                        .filter(amendment -> amendment.amount() == null)
                        .isPresent())
                .flatMap(saved -> changes(saved, Correct.class))
                .filter(correct -> correct.table().equals(handOff.table())
                        && correct.source().equals(handOff.source())
                        && correct.lane() == range.lane()
                        && correct.revision() < range.revision())
                .flatMap(correct -> correct.positions().stream())
                .filter(position -> range.from() <= position && position < range.to())
                .count();
    }

    private static <C> Stream<C> changes(Commit commit, Class<C> kind) {
        return commit.changes().stream().filter(kind::isInstance).map(kind::cast);
    }
}
