package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.checks.model.TableState;
import io.fedcat.harness.torture.history.Event.Setup;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import java.util.stream.Stream;

/** The refusals whose reason lies outside the tables: in the cluster's backups, or in its earlier release. */
record Excuses(Evidence evidence) {
    /** @param most the highest version at which it may have been refused */
    boolean cover(Submission refused, ErrorCode code, long most) {
        Commit commit = refused.commit();
        if (code == ErrorCode.NOTICE_NEEDED) {
            // Somebody else's cluster may have had a backup, and the editors leave no notices.
            return evidence.recording().all(Setup.class).noneMatch(Setup::ownCluster)
                    && changes(commit, Alter.class).anyMatch(alter -> reusesAKey(alter, most));
        }
        return code == ErrorCode.BAD_MAPPING
                && evidence.recording().all(Setup.class).anyMatch(Setup::inherits)
                && changes(commit, Alter.class).anyMatch(this::addsAfterALostKey);
    }

    /** An inherited table that has dropped or remapped a column must be told the key of a new one. */
    private boolean addsAfterALostKey(Alter alter) {
        return alter.edits().stream()
                        .anyMatch(
                                edit -> edit instanceof SchemaEdit.Add add && !add.uniqueField() && add.field() == null)
                && evidence.replay().at(alter.table(), alter.schemaId()).stream()
                        .anyMatch(state -> state.remappedAt() > 0
                                || state.lastColumn()
                                        > state.table().schema().columns().size());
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

    private static <C> Stream<C> changes(Commit commit, Class<C> kind) {
        return commit.changes().stream().filter(kind::isInstance).map(kind::cast);
    }
}
