package io.fedcat.catalog.rules;

import io.fedcat.catalog.budget.Capacity;
import io.fedcat.catalog.claims.Claims;
import io.fedcat.catalog.history.Note;
import io.fedcat.catalog.history.VersionEntry;
import io.fedcat.catalog.tables.PublishedTable;
import io.fedcat.catalog.tables.Tables;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.AddFields;
import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.Seal;
import io.fedcat.model.change.SetBadRecords;
import io.fedcat.model.change.SetLayout;
import io.fedcat.model.change.SetMovePolicy;
import io.fedcat.model.change.SetNewFields;
import io.fedcat.model.change.SetProgress;
import io.fedcat.model.change.SetUpsert;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.report.History;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the changes of a commit in order to a draft, which becomes the next version only if all of them fit. A lone publish to a log needs no draft. */
public final class Committer {
    /** The parts of the state that a commit replaces, and its entry for the history. */
    @SuppressWarnings("ArrayRecordComponent") // It is passed on once, and never compared.
    public record Result(Tables tables, Claims claims, byte[] entry, List<TableName> changed) {}

    /**
     * What decides which rules apply.
     *
     * @param backedUp whether a backup has ever been begun
     * @param inheritedThrough see {@link io.fedcat.model.report.Clock}
     */
    public record RuleSet(FormatLevel level, boolean backedUp, long inheritedThrough) {}

    private Committer() {}

    public static Result decide(
            Commit commit,
            RequestId id,
            @Nullable String principal,
            long version,
            long clockMs,
            Tables tables,
            Claims claims,
            Capacity capacity,
            RuleSet rules) {
        if (commit.changes().size() == 1 && commit.changes().get(0) instanceof Publish publish) {
            PublishedTable table = tables.findToPublish(publish.table(), publish.source(), version);
            Source log = table == null ? null : table.log();
            if (table != null
                    && log != null
                    && !Publishes.recordsIdentity(log, publish)
                    && !Publishes.mayBeUnscreened(publish, table.schemaId(), rules.level())) {
                LaneBounds bounds = Publishes.toLog(claims, table.name(), log, publish);
                Note note = new Note.Published(publish.token(), Note.Stretch.of(log.name(), publish.ranges()));
                return new Result(
                        tables.published(table.with(bounds, version)),
                        claims,
                        VersionEntry.encode(version, clockMs, commit.author(), principal, note, table, bounds),
                        List.of(table.name()));
            }
        }
        Draft draft = new Draft(version, id, tables, claims, capacity.definedBytesPerCommit(), rules);
        List<Change> changes = commit.changes();
        for (int i = 0; i < changes.size(); i++) {
            Change change = changes.get(i);
            try {
                draft.note(change.table(), apply(draft, change, clockMs));
            } catch (CatalogException refusal) {
                throw changes.size() == 1
                        ? refusal
                        : refusal.code()
                                .exception(
                                        "at $.changes[%d], on %s: %s",
                                        i, change.table(), refusal.problem().message());
            }
        }
        return draft.finish(clockMs, commit.author(), principal);
    }

    private static Note apply(Draft draft, Change change, long clockMs) {
        if (change instanceof Publish publish) {
            return Publishes.apply(draft, publish);
        } else if (change instanceof HandOff handOff) {
            return HandOffs.apply(draft, handOff);
        } else if (change instanceof SetProgress set) {
            return new Note.Worded(ProgressNotes.set(draft, set, clockMs));
        }
        Table before = draft.isBackedUp() && NoticeRules.concern(change)
                ? draft.get(change.table()).table()
                : null;
        Note note = new Note.Worded(applyRare(draft, change));
        if (before != null) {
            NoticeRules.apply(draft, before, change);
        }
        return note;
    }

    private static History.Note applyRare(Draft draft, Change change) {
        if (change instanceof Correct correct) {
            return Corrections.apply(draft, correct);
        } else if (change instanceof Seal seal) {
            return Corrections.seal(draft, seal);
        } else if (change instanceof Fold fold) {
            return Folds.apply(draft, fold);
        } else if (change instanceof Edit edit) {
            return EditRules.apply(draft, edit);
        } else if (change instanceof Alter alter) {
            return Alters.apply(draft, alter);
        } else if (change instanceof CreateTable create) {
            return Definitions.create(draft, create);
        } else if (change instanceof DropTable drop) {
            return Definitions.drop(draft, drop);
        } else if (change instanceof AttachSource attach) {
            return Definitions.attach(draft, attach);
        } else if (change instanceof DetachSource detach) {
            return Definitions.detach(draft, detach);
        } else if (change instanceof RelocateSource relocate) {
            return Definitions.relocate(draft, relocate);
        } else if (change instanceof SetBadRecords set) {
            return Definitions.setBadRecords(draft, set);
        } else if (change instanceof SetNewFields set) {
            return NewFieldRules.set(draft, set);
        } else if (change instanceof AddFields add) {
            return Alters.apply(draft, add);
        } else if (change instanceof SetMovePolicy set) {
            return Definitions.setMovePolicy(draft, set);
        } else if (change instanceof SetLayout set) {
            return Definitions.setLayout(draft, set);
        } else if (change instanceof SetUpsert set) {
            return KeyedRules.set(draft, set);
        }
        return Definitions.addLanes(draft, (AddLanes) change);
    }
}
