package io.fedcat.recovery;

import io.fedcat.data.row.Origin;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.KeptRows;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.dead.IssuedOrigins;
import io.fedcat.stores.dead.KeptDeaths;
import io.fedcat.workers.origin.Origins;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Which rows had died in each history of a table. A history begins with a restore, and is known by that version, or by 0. Within one, an origin names one saved row. A death applies to another history only if the two share the row.
 */
final class Histories {
    /** In ascending order. */
    enum Answer {
        NO,
        PERHAPS,
        YES;

        Answer and(Answer other) {
            return compareTo(other) < 0 ? this : other;
        }

        Answer or(Answer other) {
            return compareTo(other) > 0 ? this : other;
        }
    }

    private final NavigableSet<Long> restores;
    private final Map<String, String> presentLogs = new HashMap<>();
    private final Set<String> rowStores = new HashSet<>();
    private final Map<Long, KeptDeaths> deaths = new TreeMap<>();
    private final Map<Long, IssuedOrigins> beginnings = new HashMap<>();

    private long quarantinedSince;

    /** By history, the origins of the table's rows that have a living copy from it. */
    private final Map<Long, Origins> copied = new HashMap<>();

    /** @param restores those that the catalog has come through */
    Histories(NavigableSet<Long> restores) {
        this.restores = restores;
    }

    void addRowStore(String name) {
        rowStores.add(name);
    }

    /** See {@link FileStore#keptDeaths}. */
    void addKept(FileStore store, long alsoBelow, KeptRows into) {
        store.keptDeaths(alsoBelow, into::unreadable).forEach(this::add);
        beginnings.putAll(store.savedEdits().beginnings());
    }

    void addPresent(Table table, DeadSet dead, boolean isQuarantined) {
        add(table.restoredAt(), new KeptDeaths(table.edits().written(), dead, DeadSet.NONE));
        presentLogs.putAll(IssuedOrigins.by(table).logs());
        if (isQuarantined) {
            beginnings.put(table.restoredAt(), IssuedOrigins.by(table));
            quarantinedSince = table.restoredAt();
        }
    }

    /** Takes a kept copy that the table shows with the same origin and values. */
    void addCopyOf(RowCopy shown, RowCopy copy) {
        if (restores.higher(copy.restoredAt()) != null
                && hasDied(copy) == Answer.NO
                && (!copy.isOfAnEdit() || wasSaved(copy))) {
            copied.computeIfAbsent(copy.restoredAt(), none -> new Origins()).add(shown.origin());
        }
    }

    /** Whether a row that the table shows already stands for one that lived in this history. */
    boolean hasCopyOf(RowCopy shown, long history) {
        Origins origins = copied.get(history);
        return origins != null && origins.contains(shown.origin());
    }

    /** Every origin that has died, or may have, in any history. */
    DeadSet suspects() {
        return deaths.values().stream()
                .map(some -> some.saved().plus(some.doubtful()))
                .reduce(DeadSet.NONE, DeadSet::plus);
    }

    Answer hasDied(RowCopy copy) {
        Answer died = Answer.NO;
        for (Map.Entry<Long, KeptDeaths> history : deaths.entrySet()) {
            boolean isSaved = history.getValue().saved().contains(copy.origin());
            if (isSaved || history.getValue().doubtful().contains(copy.origin())) {
                died = died.or(share(copy.origin(), copy.restoredAt(), history.getKey())
                        .and(isSaved ? Answer.YES : Answer.PERHAPS));
            }
        }
        return died;
    }

    /** Whether a log's record came after the backup that a history began with, and before its restore. */
    boolean cameWithTheLostCatalog(long history, Origin origin) {
        return Optional.ofNullable(beginnings.get(history))
                .filter(backup -> !backup.showed(origin) && backup.wasInItsLog(origin))
                .isPresent();
    }

    /** Whether the origin is known to have died in any history before this one. */
    boolean diedBefore(long history, Origin origin) {
        return deaths.entrySet().stream()
                .anyMatch(some ->
                        some.getKey() < history && some.getValue().saved().contains(origin));
    }

    /** Whether an edit is known to have saved a row at this copy's origin. */
    boolean wasSaved(RowCopy ofAnEdit) {
        KeptDeaths history = deaths.get(ofAnEdit.restoredAt());
        return (history != null && ofAnEdit.origin().position() < history.written())
                || beginnings.keySet().stream()
                        .anyMatch(restore -> restore >= ofAnEdit.restoredAt()
                                && cameThrough(ofAnEdit.origin(), restore)
                                                .and(share(ofAnEdit.origin(), ofAnEdit.restoredAt(), restore))
                                        == Answer.YES);
    }

    /** Whether an origin names the same row in two histories. It must have come through each restore between them. */
    Answer share(Origin origin, long one, long other) {
        long later = Math.max(one, other);
        if (one == other) {
            return Answer.YES;
        }
        Set<Long> between =
                restores.contains(later) ? restores.subSet(Math.min(one, other), false, later, true) : Set.of(later);
        long earlier = Math.min(one, other);
        // The earlier one may be a side branch, which began from another backup.
        Answer inEarlier = earlier == 0 || (restores.contains(earlier) && restores.contains(later))
                ? Answer.YES
                : cameThrough(origin, earlier);
        return between.stream().map(restore -> cameThrough(origin, restore)).reduce(inEarlier, Answer::and);
    }

    /** Whether a row that the table shows is known to have been in another history too, and so is no repeat of a row of that history. */
    boolean hadAlready(RowCopy shown, long history) {
        List<Long> since = List.copyOf(restores.tailSet(history, false));
        return !since.isEmpty()
                && share(shown.origin(), history, shown.restoredAt()) == Answer.YES
                && (since.stream()
                                .allMatch(restore -> Optional.ofNullable(beginnings.get(restore))
                                        .filter(backup -> backup.showed(shown.origin()))
                                        .isPresent())
                        || (beginnings.keySet().containsAll(since) && wasProducedIn(history, shown.origin()))
                        || diedIn(history, shown.origin()));
    }

    /** Or before it. The side branches count too, since one of them may have ingested the record from an export. */
    private boolean wasProducedIn(long history, Origin origin) {
        return beginnings.entrySet().stream()
                .filter(later -> later.getKey() > history)
                .allMatch(later -> later.getKey() == quarantinedSince
                        ? later.getValue().published().containsKey(origin.source())
                        : later.getValue().wasInItsLog(origin));
    }

    private boolean diedIn(long history, Origin origin) {
        KeptDeaths some = deaths.get(history);
        return some != null && some.saved().contains(origin);
    }

    private Answer cameThrough(Origin origin, long restore) {
        IssuedOrigins backup = beginnings.get(restore);
        String log = presentLogs.get(origin.source());
        if (backup != null && log != null && !log.equals(backup.logs().get(origin.source()))) {
            // The name may have stood for another log.
            return Answer.PERHAPS;
        }
        boolean isIssuedByTheTable = origin.source().equals(Edits.SOURCE) || rowStores.contains(origin.source());
        return Optional.ofNullable(beginnings.get(restore))
                .flatMap(issued -> issued.has(origin))
                .map(has -> has ? Answer.YES : Answer.NO)
                .orElse(isIssuedByTheTable ? Answer.PERHAPS : Answer.YES);
    }

    private void add(long history, KeptDeaths more) {
        deaths.merge(
                history,
                more,
                (one, other) -> new KeptDeaths(
                        Math.max(one.written(), other.written()),
                        one.saved().plus(other.saved()),
                        one.doubtful().plus(other.doubtful())));
    }
}
