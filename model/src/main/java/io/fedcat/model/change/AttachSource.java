package io.fedcat.model.change;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.TableName;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * Adds a source to a table, under a new schema id. A row store needs a name that no row store of this table has had. A
 * log that the table has had before must start at or after the positions whose rows the table still has. Each of its
 * lanes that starts at or below its former end gets back that end, its revision and its marks.
 *
 * @param schemaId the current schema
 * @param allowOverlap stands for lane 0 in {@code overlapLanes}, in a log that has no other
 * @param overlapLanes the lanes whose positions now hold other records, as they do after a truncation. They begin anew.
 * @param replace whether the source takes the place of the attached Iceberg table of the same name, in one version
 * @param newFrom by truncated lane, where its new records begin. Those below keep their marks, so they read as they did.
 */
public record AttachSource(
        TableName table,
        long schemaId,
        SourceSpec source,
        @Omittable boolean allowOverlap,
        @Omittable LaneSet overlapLanes,
        @Omittable boolean replace,
        @Omittable boolean noticed,
        @Omittable Map<Integer, Long> newFrom)
        implements Change, Noticeable {
    public AttachSource {
        Limits.atMost("lanes", newFrom.size(), Limits.LANES_PER_SOURCE);
        newFrom.values().forEach(position -> Limits.notNegative("a position", position));
        newFrom = Collections.unmodifiableSortedMap(new TreeMap<>(newFrom));
    }

    public AttachSource(
            TableName table,
            long schemaId,
            SourceSpec source,
            boolean allowOverlap,
            LaneSet overlapLanes,
            boolean replace) {
        this(table, schemaId, source, allowOverlap, overlapLanes, replace, false, Map.of());
    }

    public AttachSource(TableName table, long schemaId, SourceSpec source) {
        this(table, schemaId, source, LaneSet.NONE);
    }

    public AttachSource(TableName table, long schemaId, SourceSpec source, LaneSet overlapLanes) {
        this(table, schemaId, source, false, overlapLanes, false);
    }

    /** Attaches a source in place of the attached Iceberg table of the same name. */
    public static AttachSource replacing(TableName table, long schemaId, SourceSpec source) {
        return new AttachSource(table, schemaId, source, false, LaneSet.NONE, true);
    }

    /** Whether it moves an attached table to another snapshot, and has it followed. */
    public boolean follows() {
        return replace
                && source.snapshot() != null
                && !Snapshot.followedIn(source.snapshot().metadata()).isEmpty();
    }

    public AttachSource withNewFrom(Map<Integer, Long> positions) {
        return new AttachSource(table, schemaId, source, allowOverlap, overlapLanes, replace, noticed, positions);
    }

    @Override
    public AttachSource asNoticed() {
        return new AttachSource(table, schemaId, source, allowOverlap, overlapLanes, replace, true, newFrom);
    }

    @Override
    public FormatLevel level() {
        if (!newFrom.isEmpty()) {
            return FormatLevel.LEVEL_14.max(source.level());
        }
        return noticed ? FormatLevel.LEVEL_12.max(source.level()) : source.level();
    }

    @Override
    public FormatLevel levelOfTexts() {
        return source.levelOfTexts();
    }
}
