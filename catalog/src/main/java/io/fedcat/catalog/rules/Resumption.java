package io.fedcat.catalog.rules;

import io.fedcat.catalog.tables.FormerLog;
import io.fedcat.model.Limits;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.MarkChain;
import io.fedcat.model.table.Source;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives a log that is attached again what it had when it was detached. With its end and revision, a lane that was truncated
 * fails again, and skips no new record. With its marks, a record that comes back reads as it did.
 *
 * @param fresh the new source, as if the table had never had this log
 * @param truncated the lanes that hold other records now.
 * @param newFrom where the new records of some of them begin
 * @param refusesDoubt whether that must be said of each lane whose marks may concern its old records
 */
record Resumption(FormerLog former, Source fresh, LaneSet truncated, Map<Integer, Long> newFrom, boolean refusesDoubt) {
    /** @param columns the table's present ones */
    Source source(List<Column> columns) {
        requireLanesWithRecords();
        LaneBounds bounds = bounds();
        LaneVector published = published(bounds);
        Map<Integer, Integer> formerIndexes = new HashMap<>();
        List<Column> formerColumns = former.table().schema().columns();
        for (int i = 0; i < formerColumns.size(); i++) {
            formerIndexes.put(formerColumns.get(i).id(), i);
        }
        List<Field> mapping = new ArrayList<>();
        List<Integer> added = new ArrayList<>();
        List<Integer> unmarked = new ArrayList<>();
        long floatMarks = 0;
        for (int i = 0; i < columns.size(); i++) {
            Field field = fresh.mapping().get(i);
            Integer index = formerIndexes.remove(field.column());
            if (index == null) {
                added.add(field.column());
                // The records that the table has yet to publish may be older than the column too.
                field = new Field(field.column(), field.name(), field.since(), false).keptIn(field.since());
            } else if (!former.log().mapping().get(index).name().equals(field.name())) {
                // Another key is a remap, which shows whatever the records hold.
                unmarked.add(field.column());
            } else {
                Field before = former.log().mapping().get(index);
                field = before.keptIn(field.since()).withFloatBelow(LaneVector.EMPTY);
                boolean widened = isFloat(formerColumns.get(index)) && !isFloat(columns.get(i));
                LaneVector floatBelow = ofOldRecords(widened ? published : before.floatBelow());
                if (!bounds.start().hasReached(floatBelow)) {
                    floatMarks += floatBelow.size();
                    Limits.atMost("lanes times widened float columns", floatMarks, Limits.FLOAT_MARKS_PER_LOG);
                    field = field.withFloatBelow(floatBelow);
                }
            }
            mapping.add(field);
        }
        // The columns that are left over have been dropped since.
        unmarked.addAll(formerIndexes.keySet());
        MarkChain marks = former.log()
                .marks()
                .without(unmarked)
                .map(fresh.lanes().count(), (lane, mark) -> ofOldRecords((int) lane, mark))
                .plus(added, added.isEmpty() ? published : ofOldRecords(published))
                .notPassedBy(bounds.start());
        return fresh.with(bounds).with(mapping, marks);
    }

    /** The table took the records from the former first position up to the former start, so those may be trimmed. */
    LaneVector attachedAt() {
        LaneVector start = fresh.lanes().start();
        LaneVector.Editor first = start.edit(start.size());
        for (int lane = 0; lane < Math.min(start.size(), before().count()); lane++) {
            if (start.get(lane) <= before().start().get(lane)) {
                first.set(lane, Math.min(start.get(lane), former.attachedAt().get(lane)));
            }
        }
        return first.build();
    }

    private LaneBounds bounds() {
        LaneBounds given = fresh.lanes();
        LaneVector.Editor end = given.end().edit(given.count());
        LaneVector.Editor revision = LaneVector.EMPTY.edit(before().revision().size() > 0 ? given.count() : 0);
        boolean anyResumes = false;
        for (int lane = 0; lane < Math.min(given.count(), before().count()); lane++) {
            if (!truncated.contains(lane)
                    && given.start().get(lane) <= before().end().get(lane)) {
                anyResumes = true;
                end.set(lane, before().end().get(lane));
                if (before().revisionOf(lane) != 0) {
                    revision.set(lane, before().revisionOf(lane));
                }
            }
        }
        String identity = given.identity() == null && anyResumes ? before().identity() : given.identity();
        return new LaneBounds(given.start(), end.build(), revision.build(), identity);
    }

    /** How far each lane has been published, before any truncation. */
    private LaneVector published(LaneBounds bounds) {
        LaneVector.Editor ends = bounds.end().edit(bounds.count());
        truncated.stream()
                .takeWhile(lane -> lane < bounds.count())
                .forEach(lane ->
                        ends.set(lane, lane < before().count() ? before().end().get(lane) : 0));
        return ends.build();
    }

    private long ofOldRecords(int lane, long mark) {
        if (!truncated.contains(lane)) {
            return mark;
        }
        if (refusesDoubt
                && !newFrom.containsKey(lane)
                && mark > fresh.lanes().start().get(lane)) {
            throw ErrorCode.SOURCE_EXISTS.exception(
                    "expected to be told where the new records of lane %d begin, since a column was added or widened after its records"
                            + " below %d; found no --new-from %d=POSITION. Those below that position read as they did. The log of the"
                            + " election or of the restore says where it is",
                    lane, mark, lane);
        }
        return Math.min(mark, newFrom.getOrDefault(lane, 0L));
    }

    /** Cuts a mark to the lanes that the log has now, and to the old records of those that were truncated. */
    private LaneVector ofOldRecords(LaneVector mark) {
        int lanes = Math.min(mark.size(), fresh.lanes().count());
        if (truncated.isEmpty() && lanes == mark.size()) {
            return mark;
        }
        LaneVector.Editor kept = LaneVector.EMPTY.edit(lanes);
        for (int lane = mark.nextDifference(LaneVector.EMPTY, 0);
                lane < lanes;
                lane = mark.nextDifference(LaneVector.EMPTY, lane + 1)) {
            kept.set(lane, ofOldRecords(lane, mark.get(lane)));
        }
        return kept.build();
    }

    /** A lane that is added later gets no marks, so its records would read differently. */
    private void requireLanesWithRecords() {
        for (int lane = fresh.lanes().count(); lane < before().count(); lane++) {
            if (!truncated.contains(lane)
                    && before().start().get(lane) < before().end().get(lane)) {
                throw ErrorCode.SOURCE_EXISTS.exception(
                        "expected '%s' to have the %d lanes with which this log was detached, since lane %d has records"
                                + " that come back; found %d",
                        fresh.name(), before().count(), lane, fresh.lanes().count());
            }
        }
    }

    private LaneBounds before() {
        return former.log().lanes();
    }

    private static boolean isFloat(Column column) {
        return column.type().kind() == ColumnType.Kind.FLOAT;
    }
}
