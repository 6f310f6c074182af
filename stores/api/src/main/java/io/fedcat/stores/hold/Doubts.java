package io.fedcat.stores.hold;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The signs that a log's holds are not all there. Each says, for people, why nothing may be trimmed. */
record Doubts(Notes notes, Roster roster, Readers readers, CatalogId catalogId) {
    /** If a table has found that both boards were lost. */
    Optional<String> lostBoards(TableName table, String source) {
        return new KeepMarks(notes, roster, catalogId).hasLossMark()
                ? Optional.of("no lane is trimmed, because %s. Then: fedcat table trim %s %s"
                        .formatted(KeepMarks.LOSS_ADVICE, table, source))
                : Optional.empty();
    }

    /**
     * If a table on the roster has no hold. This covers the tables that a retention does
     * not list: those of other catalogs, those that have published nothing, and those that only a pinned cut still has.
     */
    Optional<String> lostHold() {
        return new RollCall(notes, roster)
                .absentee()
                .map(entry ->
                        ("no lane is trimmed, because %s of the catalog %s has lost its hold on the log. Run its publisher or"
                                        + " collector. If that catalog is gone for good, delete the log's roster once all others have theirs,"
                                        + " and then do as the collector says")
                                .formatted(entry.table(), entry.catalogId()));
    }

    /**
     * If another table's hold speaks of records that the log no longer has. After a
     * truncation its positions name new records, which that table never took. Trimming them would also hide the truncation from it.
     *
     * @param check throws a {@link MissingDataException} unless the log holds what was published
     */
    Optional<String> outdatedHold(TableName own, Consumer<LaneBounds> check) {
        for (Note hold : notes.read(note -> !note.isFloor() && note.revision().size() > 0 && !note.isOf(catalogId, own))
                .values()) {
            try {
                check.accept(new LaneBounds(hold.end(), hold.end(), hold.revision()));
            } catch (MissingDataException truncated) {
                return Optional.of(
                        "no lane is trimmed, because the log no longer has what %s published from it. Repair that table, as its own errors say"
                                .formatted(hold.table()));
            }
        }
        return Optional.empty();
    }

    /** If the log has no permit. */
    Optional<String> missingPermit(TableName table, String source) {
        return new TrimPermit(notes.board()).isAmong(notes.board().read())
                ? Optional.empty()
                : Optional.of(
                        ("no lane is trimmed until somebody confirms that every table that reads the log has a hold on it."
                                        + " That is needed once for a new topic, and again if the holds are lost or put back, alone or with the log."
                                        + " Run 'fedcat publisher --once' for each table that reads it, in every catalog. Then: fedcat table trim %s %s")
                                .formatted(table, source));
    }

    /** If a table that the catalog knows to read the log has no hold that covers what it shows. The board was then lost, or put back. */
    Optional<String> missingHold(Retention retention, @Nullable String identity) {
        List<Retention.Sharer> sharers = retention.sharers().stream()
                .filter(sharer -> sharer.identity().equals(identity))
                .toList();
        Map<String, Note> found = sharers.isEmpty()
                ? Map.of()
                : notes.read(
                        name -> Notes.isHoldOrFloor(name) || name.startsWith(Holds.ELSEWHERE),
                        note -> catalogId.equals(note.catalogId()));
        long missing = sharers.stream()
                .filter(sharer -> found.entrySet().stream()
                        .noneMatch(note -> note.getKey().startsWith(Holds.ELSEWHERE)
                                ? note.getKey().startsWith(Holds.ELSEWHERE + sharer.placeDigest())
                                : note.getValue().covers(sharer, retention.version())))
                .count();
        return missing == 0
                ? Optional.empty()
                : Optional.of(
                        ("no lane is trimmed, because %d of the other tables that read the log have lost their holds on it."
                                        + " Run 'fedcat publisher --once' for each table that reads it, or 'fedcat backup check' after a restore."
                                        + " If a table only names the log's identity, run 'fedcat table trim', and give the collector a list of locations that keeps that table from the log")
                                .formatted(missing));
    }

    /** If the log's own records remember a table that both boards have forgotten. */
    Optional<String> forgottenReader(TableName table, String source) {
        return readers.doubt(table, source);
    }
}
