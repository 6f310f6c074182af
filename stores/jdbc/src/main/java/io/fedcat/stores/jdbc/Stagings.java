package io.fedcat.stores.jdbc;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.stores.Revision;
import io.fedcat.stores.RowStore.LastWrite;
import io.fedcat.stores.jdbc.LaneState.Held;
import io.fedcat.stores.jdbc.RowCodec.Version;
import io.fedcat.stores.jdbc.sql.Parts;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes the next revision of one lane, within one transaction. {@link Versions} describes how rows are kept. */
final class Stagings {
    /** So many rows are asked for by one statement. */
    private static final int UPDATES_AT_ONCE = 2048;

    private final Transaction sql;
    private final LaneState state;
    private final Versions versions;
    private final KeptVersions kept;

    Stagings(Transaction sql, LaneState state) {
        this.sql = sql;
        this.state = state;
        this.versions = new Versions(sql, state);
        this.kept = new KeptVersions(sql, state);
    }

    /**
     * @param carefully after a row was too large. Keys are then indexed by their digests, if the level allows it, and each large row
     *     is inserted on its own, which is slow, but names one that is still too large.
     */
    void stage(Revision next, long attempt, Projection columns, boolean carefully, WrittenRows written)
            throws SQLException {
        written.begin();
        boolean afterRepair = state.attempt() <= LaneState.REPAIR;
        state.requireNotSucceeded(next.token());
        if (state.isPending()) {
            state.requireRevision(next.base());
            keepAllAfter(next.token(), next.base(), next.end());
            settle(next.base(), next.base(), next.end(), columns.fields());
        }
        state.admit(next.token(), attempt, next.base(), columns.schemaId());
        state.requireRevision(next.base());
        boolean mayPack = next.level().has(FormatLevel.LEVEL_12);
        prepare(columns, mayPack, mayPack && carefully);
        eraseAfter(next.base(), next.end(), afterRepair);

        long revision = next.number();
        long newEnd = next.newEnd();
        List<Long> replaced = Corrections.supersede(sql, next);
        RowEncoder out = new RowEncoder(sql, "versions", state.fields(), columns, revision, mayPack);
        Adder adder = carefully
                ? (batch, row, position) -> out.addCarefully(batch, row, next.lane(), position, sql)
                : out::add;
        addRows(next.rows().iterator(), next.lane(), columns, adder, written);
        long appendedAt = next.firstAppended();
        Set<Long> given = next.rows().stream().map(Row::position).collect(Collectors.toSet());
        for (long position = next.end(); position < appendedAt; position++) {
            if (!given.contains(position)) {
                out.addDeleted(position);
            }
        }
        boolean partMayHaveChanged = false;
        Optional<Parts> parts = sql.parts().filter(any -> mayPack && !carefully);
        Optional<String> part = parts.isPresent() ? parts.get().add(appendedAt, newEnd) : Optional.empty();
        if (parts.isPresent() && part.isPresent()) {
            RowEncoder own = new RowEncoder(sql, part.get(), state.fields(), columns, revision, mayPack);
            addBatches(next, own::add, written);
            partMayHaveChanged = own.finish();
            parts.get().index(part.get(), state.fields().indexedBy(columns));
        } else {
            addBatches(next, adder, written);
        }
        for (long position : next.deleted()) {
            out.addDeleted(position);
        }
        addUpdated(next, columns, adder, written);
        boolean mayHaveChanged = out.finish() || partMayHaveChanged;
        if (newEnd > next.end()) {
            sql.execute("INSERT INTO arrivals VALUES (?, ?, ?)", newEnd, next.end(), System.currentTimeMillis());
        }
        state.record(next.base(), new Held(revision, newEnd));
        state.save();
        if (mayHaveChanged) {
            readBack(new LaneRange(next.lane(), next.end(), newEnd, revision), replaced, columns);
        }
    }

    /** See {@link io.fedcat.stores.RowStore#salvage}. */
    Set<Long> salvage(
            long token,
            FormatLevel level,
            long attempt,
            LaneRange shown,
            LaneRange shared,
            boolean keepLastWrite,
            Projection columns,
            Set<Long> unwanted)
            throws SQLException {
        state.requireNotSucceeded(token);
        boolean collected = state.wasCollectedBeforeRestore(shown.revision());
        Held survivor = survivor(shared, keepLastWrite);
        long end = Math.min(survivor.end(), shared.to());
        keepAllAfter(token, Math.min(survivor.revision(), shared.revision()), end);
        if (shared.length() == 0 && state.restored() > 0) {
            forgetCollectedFields(token, shown.from(), columns.fields());
        }
        if (state.isPending()) {
            settle(shared.revision(), survivor.revision(), shared.to(), columns.fields());
        }
        state.admit(token, attempt, collected ? state.keptRevision() : shown.revision(), columns.schemaId());
        state.writeFrom(shown.from());
        boolean mayPack = level.has(FormatLevel.LEVEL_12);
        prepare(columns, mayPack, false);
        eraseAfter(survivor.revision(), end, true);

        long revision = LaneBounds.revisionAfter(shown.revision(), token);
        Set<Long> givenUp = new TreeSet<>(undoneIn(shared));
        givenUp.addAll(unwanted);
        givenUp.addAll(versions.findDamage(new LaneRange(shown.lane(), shown.from(), shown.to(), revision), columns)
                .keySet());
        sql.executeEach(
                "UPDATE versions SET fedcat_until = ? WHERE fedcat_position = ? AND (fedcat_until IS NULL OR fedcat_until > ?)",
                givenUp.stream()
                        .map(position -> new Object[] {revision, position, revision})
                        .toList());
        kept.copy("kept_" + token + "_damaged", "fedcat_until = " + revision);
        RowEncoder out = new RowEncoder(sql, "versions", state.fields(), columns, revision, mayPack);
        for (long position : givenUp) {
            out.addDeleted(position);
        }
        out.finish();
        // The deleted rows say which positions were given up, and mark the lane until a discard.
        kept.copy("kept_" + token + KeptVersions.GIVEN_UP, "fedcat_since = " + revision);
        state.record(survivor.revision(), new Held(revision, shown.to()));
        state.markSalvaged(revision);
        state.save();
        return givenUp;
    }

    /** The positions in which a salvage may find rows, and the revision that it goes on from. */
    LaneRange surviving(LaneRange shown, boolean keepLastWrite) throws SQLException {
        Held survivor = survivor(shown, keepLastWrite);
        return new LaneRange(shown.lane(), shown.from(), shown.to(), survivor.revision())
                .onFrom(state.keptPosition())
                .upTo(survivor.end());
    }

    /** The positions at which the lane has gone back to a row that the table had corrected or deleted. A salvage gives them up. */
    Set<Long> undoneIn(LaneRange shown) throws SQLException {
        return Rewinds.undoneIn(sql, shown, state.restored());
    }

    private Held survivor(LaneRange shown, boolean keepLastWrite) throws SQLException {
        if (!keepLastWrite && lastWriteInDoubt(shown).isPresent()) {
            return state.newestUpTo(state.knownCommitted());
        }
        if (!state.wasCollectedBeforeRestore(shown.revision())) {
            return state.newestUpTo(shown.revision());
        }
        // What the collector has left may be the work of another restore, of an older backup.
        Held oldest = state.oldestKept();
        return new Held(oldest.revision(), Math.min(oldest.end(), Rewinds.firstReusedSince(sql, shown.revision())));
    }

    /** See {@link io.fedcat.stores.RowStore#lastWriteInDoubt}. */
    Optional<LastWrite> lastWriteInDoubt(LaneRange shown) throws SQLException {
        long last = state.newestUpTo(shown.revision()).revision();
        if (last == shown.revision() || last <= state.knownCommitted()) {
            return Optional.empty();
        }
        long changes = sql.query(row -> row.getLong(1), "SELECT count(*) FROM versions WHERE fedcat_since = ?", last)
                .get(0);
        return Optional.of(new LastWrite(last == state.token() ? last : 0, changes));
    }

    /** See {@link io.fedcat.stores.RowStore#discardKept}. */
    void discardKept(long version, LaneRange shown, List<Field> mapping) throws SQLException {
        state.requireNotSucceeded(version);
        if (state.isPending()) {
            // Without the table's revision, what came after it is all that a salvage could go on from.
            if (shown.revision() > 0 || shown.length() > 0) {
                state.requireRevision(shown.revision());
            }
            settle(shown.revision(), shown.revision(), shown.to(), mapping);
            eraseAfter(shown.revision(), shown.to(), true);
            state.forgetRevisionsAfter(shown.revision());
        }
        kept.discard();
        state.save();
    }

    /** See {@link io.fedcat.stores.RowStore#keepUncopied}. */
    void keepUncopied(long version, LaneRange range) throws SQLException {
        state.requireNotSucceeded(version);
        kept.copy(
                KeptVersions.UNCOPIED + range.from() + "_" + range.to(),
                "fedcat_position >= " + range.from() + " AND fedcat_position < " + range.to());
        state.save();
    }

    /**
     * Lets a lane that shows no rows take values again for the columns that a restore brought back after they had been collected. The
     * rows that have left it go first, or an older cut would read their lost values as null.
     */
    private void forgetCollectedFields(long token, long start, List<Field> mapping) throws SQLException {
        Set<Long> collected = new TreeSet<>(state.fields().numbersOfDropped());
        collected.removeAll(
                state.fields().numbersOfAllBut(mapping.stream().map(Field::name).collect(Collectors.toSet())));
        if (!collected.isEmpty()) {
            kept.copy("kept_" + token + "_moved", "fedcat_position < " + start);
            sql.execute("DELETE FROM versions WHERE fedcat_position < ?", start);
            state.keepFrom(start, state.keptRevision());
            state.fields().forget(collected);
        }
    }

    /** What came after a revision at which the lane ended at {@code end} may have been saved, and may have no other copy. */
    private void keepAllAfter(long token, long revision, long end) throws SQLException {
        kept.copyLater(token, "fedcat_position >= " + end + " OR fedcat_since > " + revision);
    }

    /**
     * Lets a lane that a restore took over go on from the backup's revision. The fields that lost commits added are forgotten.
     * A field is the backup's if the table has had it since before the restore, or if a version from before the backup has
     * a value in it, which a pinned cut may read although its column has been dropped meanwhile.
     *
     * <p>A field that the old catalog dropped is forgotten too, unless a surviving row had a value in it, which must not read as null.
     * So is one that an earlier restore added since the revision. If its backup was older, it may have given the name to another column.
     *
     * @param surviving the newest revision whose versions stay
     */
    private void settle(long revision, long surviving, long end, List<Field> mapping) throws SQLException {
        Set<String> restored = mapping.stream()
                .filter(field -> field.since() < state.restored())
                .map(Field::name)
                .collect(Collectors.toSet());
        Set<Long> lost = versions.withoutValues(state.fields().numbersOfAllBut(restored), revision, end);
        if (surviving > revision) {
            Set<Long> withValues = new HashSet<>(lost);
            withValues.removeAll(versions.withoutValues(lost, surviving, end));
            state.fields().bury(withValues, state.restored());
        }
        state.fields().forget(lost);
        state.fields()
                .forget(versions.withoutValues(state.fields().numbersOfDropped(), Math.max(revision, surviving), end));
        state.fields().forget(state.fields().numbersAbove(Rewinds.lastFieldBeforeRewindOf(sql, revision)));
        state.writeFrom(end);
        Rewinds.record(sql, state.restored(), surviving, end);
        Rewinds.recordLastField(sql, state.restored(), state.fields().lastNumber());
        state.settle(revision);
    }

    private void prepare(Projection columns, boolean mayPack, boolean longKeys) throws SQLException {
        state.fields().provideFor(columns, mayPack, longKeys);
        // Asking for a field that was collected fails.
        columns.fields().forEach(state.fields()::expression);
        Set<String> names = new HashSet<>(RowCodec.HEAD);
        if (!columns.fields().stream().map(Field::name).allMatch(names::add)) {
            throw new StoreException("expected each column to have a field of its own in '%s'; remap one of them"
                    .formatted(columns.source()));
        }
    }

    /** Erases what was staged after a revision at which the lane ended at {@code end}. */
    private void eraseAfter(long revision, long end, boolean scanAll) throws SQLException {
        Optional<Parts> parts = sql.parts();
        if (parts.isPresent()) {
            parts.get().dropFrom(end);
        }
        sql.execute("DELETE FROM versions WHERE fedcat_position >= ?", end);
        sql.execute("DELETE FROM arrivals WHERE end_position > ?", end);
        Corrections.undoAfter(sql, revision);
        if (scanAll) {
            sql.execute("DELETE FROM versions WHERE fedcat_since > ?", revision);
        }
    }

    private interface Adder {
        void add(Batch batch, int row, long position) throws SQLException;
    }

    /** It holds a page of rows at a time, however many and large they are. */
    private void addUpdated(Revision next, Projection columns, Adder adder, WrittenRows written) throws SQLException {
        for (int done = 0; done < next.updated().size(); ) {
            List<Revision.Update> updates = next.updated()
                    .subList(
                            done,
                            Math.min(done + UPDATES_AT_ONCE, next.updated().size()));
            List<StoredRow> before = versions.readAt(
                    next.lane(), updates.stream().map(Revision.Update::position).toList(), next.base(), columns);
            Iterator<Row> after = IntStream.range(0, before.size())
                    .mapToObj(i -> updates.get(i).applyTo(before.get(i).toRow(next.lane(), columns)))
                    .iterator();
            addRows(after, next.lane(), columns, adder, written);
            done += before.size();
        }
    }

    private static void addBatches(Revision next, Adder adder, WrittenRows written) throws SQLException {
        long position = next.firstAppended();
        for (Batch batch : next.appended()) {
            long first = position;
            written.add(batch.withPositions(row -> first + row), 0);
            for (int row = 0; row < batch.size(); row++) {
                adder.add(batch, row, position++);
            }
        }
    }

    private static void addRows(Iterator<Row> rows, int lane, Projection columns, Adder adder, WrittenRows written)
            throws SQLException {
        if (!rows.hasNext()) {
            return;
        }
        RowReader fitted = () -> {
            if (!rows.hasNext()) {
                return null;
            }
            Row row = rows.next();
            return new StoredRow(row.origin(), row.position(), row.values()).toRow(lane, columns);
        };
        try (BatchReader batches = BatchReader.of(columns, fitted)) {
            for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
                written.add(batch, batch.heapBytes());
                for (int row = 0; row < batch.size(); row++) {
                    adder.add(batch, row, batch.position(row));
                }
            }
        }
    }

    /**
     * Checks what was just written against its checksums. If a trigger, a rule or a setting of the database changes values,
     * the staging then fails while the rows still exist where they came from.
     */
    private void readBack(LaneRange appended, List<Long> replaced, Projection columns) throws SQLException {
        List<Version> replacements = versions.writtenAt(replaced, appended.revision(), columns);
        if (replacements.size() != replaced.size()
                || replacements.stream().anyMatch(version -> version.damage() != null)
                || !versions.findDamage(appended, columns).isEmpty()) {
            throw new StoreException(
                    ("lane %d of '%s' did not give back the rows that were just written, so none were saved."
                                    + " Look for a trigger, a rule or a changed column type on fedcat's tables")
                            .formatted(appended.lane(), columns.source()));
        }
    }
}
