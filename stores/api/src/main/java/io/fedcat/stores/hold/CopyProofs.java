package io.fedcat.stores.hold;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.location.Tenancy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * What shows how far a table's collectors have looked for the copies of a log's moved records. It lies beside the log, so it outlives
 * both the catalog whose hand-offs it is about and the records at its positions. Each proof counts only as far as neither has changed.
 */
public final class CopyProofs {
    /** Begins the name of a proof. It holds nothing. */
    static final String COPIED = "copied-";

    /** Likewise for a note of where a source was attached. Its name follows. */
    private static final String ATTACHED = Board.PLACES_PREFIX + "attached-";

    private final Notes holds;
    private final Tenancy tenancy;
    private final Consumer<LaneBounds> check;

    /** @param check throws a {@link MissingDataException} unless the log holds what was published */
    public CopyProofs(Holds holds, Tenancy tenancy, Consumer<LaneBounds> check) {
        this.holds = holds.notes();
        this.tenancy = tenancy;
        this.check = check;
    }

    /** See {@link io.fedcat.stores.LogStore#checkedForCopies}. */
    public LaneVector checked(long attachedIn, LaneBounds shown, LaneVector known) {
        List<Note> proofs = new ArrayList<>(notes(version -> tenancy.tableId() <= version && version <= ownVersion())
                .values());
        // What a hold has let go was either checked, or let go by an earlier release. An older one may be a namesake's.
        proofs.addAll(holdsSince(attachedIn));
        Collection<Note> takeovers = holds.read(name -> name.startsWith(KeepMarks.TAKEOVER), this::isOwn)
                .values();
        LaneVector.Editor checked = known.edit(shown.count());
        for (Note proof : proofs) {
            int[] further = IntStream.range(0, shown.count())
                    .filter(lane -> reachOf(proof, takeovers, lane) > checked.get(lane))
                    .toArray();
            boolean allHold = further.length == 0 || hasSameRecords(proof, shown, further);
            for (int lane : further) {
                if (allHold || hasSameRecords(proof, shown, lane)) {
                    checked.set(lane, reachOf(proof, takeovers, lane));
                }
            }
        }
        return checked.build();
    }

    /** See {@link io.fedcat.stores.LogStore#noteCheckedForCopies}. */
    public void note(LaneBounds shown) {
        Map<String, Note> old = notes(version -> version <= ownVersion());
        holds.post(
                COPIED,
                new Note(
                        tenancy.catalogId(),
                        tenancy.table(),
                        ownVersion(),
                        shown.start(),
                        shown.end(),
                        shown.revision()));
        holds.remove(old.keySet());
    }

    /** See {@link io.fedcat.stores.LogStore#forgetCheckedForCopies}. */
    public void forget(long droppedIn) {
        holds.remove(notes(version -> version < droppedIn).keySet());
        holds.remove(holds.read(name -> name.startsWith(ATTACHED), note -> isOwn(note) && note.version() < droppedIn)
                .keySet());
    }

    /** The catalog forgets that once the source is detached and the log attached again. No record below it has a copy. */
    public void noteAttachedAt(LaneVector first) {
        if (!attachments().contains(first)) {
            holds.post(
                    ATTACHED + tenancy.source() + "-",
                    Note.of(tenancy.catalogId(), tenancy.table(), ownVersion(), first));
        }
    }

    /** Where sources of this name have {@linkplain #noteAttachedAt been attached}. */
    public List<LaneVector> attachments() {
        return holds
                .read(
                        name -> name.startsWith(ATTACHED + tenancy.source() + "-"),
                        note -> isOwn(note) && note.version() == ownVersion())
                .values()
                .stream()
                .map(Note::start)
                .toList();
    }

    /** See {@link io.fedcat.stores.LogStore#heldFrom}. */
    public Optional<LaneVector> heldFrom(int lanes) {
        return holdsSince(tenancy.tableId()).stream()
                .map(hold -> hold.start().edit(lanes).build())
                .reduce(LaneVector::lowest);
    }

    /** The copies that a lost catalog's collector has found are not those that the restored table is going to make. */
    private static long reachOf(Note proof, Collection<Note> takeovers, int lane) {
        return takeovers.stream()
                .filter(takeover -> takeover.version() > proof.version())
                .mapToLong(takeover -> takeover.at(lane))
                .reduce(proof.at(lane), Math::min);
    }

    /** After a truncation, a lane has other records at the proof's positions. */
    private boolean hasSameRecords(Note proof, LaneBounds shown, int... lanes) {
        LaneVector.Editor end = shown.end().edit(shown.count());
        LaneVector.Editor revision = shown.revision().edit(shown.count());
        for (int lane : lanes) {
            if (lane < proof.end().size()) {
                end.set(lane, proof.end().get(lane));
                revision.set(lane, proof.revisionOf(lane));
            }
        }
        LaneVector ends = end.build();
        try {
            check.accept(new LaneBounds(ends, ends, revision.build()));
            return true;
        } catch (MissingDataException truncated) {
            return false;
        }
    }

    /** It tells this table's notes from a namesake's, and from those of the catalog that a restore has replaced. */
    private long ownVersion() {
        return Math.max(tenancy.tableId(), tenancy.restoredAt());
    }

    private Map<String, Note> notes(LongPredicate version) {
        return holds.read(name -> name.startsWith(COPIED), note -> isOwn(note) && version.test(note.version()));
    }

    private Collection<Note> holdsSince(long version) {
        return holds.read(note -> isOwn(note) && note.version() >= version).values();
    }

    private boolean isOwn(Note note) {
        return note.isOf(tenancy.catalogId(), tenancy.table());
    }
}
