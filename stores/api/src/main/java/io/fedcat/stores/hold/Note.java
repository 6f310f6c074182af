package io.fedcat.stores.hold;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.TableName;
import java.util.Collection;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A hold, or the floor.
 *
 * @param catalogId absent in the floor. Tables of two catalogs may have one name, and their versions do not compare.
 * @param table absent in the floor
 * @param version a hold speaks for every use of the log by a table of that name up to this version
 * @param start by lane. One that it lacks is 0.
 * @param end with {@code revision}, how far the table had published. They tell which log the start is a position of.
 * @param revision in the floor, the log's mark of what lay just below the start, or 0
 */
record Note(
        @Omittable CatalogId catalogId,
        @Omittable @Nullable TableName table,
        @Omittable long version,
        LaneVector start,
        @Omittable LaneVector end,
        @Omittable LaneVector revision) {
    boolean isFloor() {
        return table == null;
    }

    boolean isOf(CatalogId catalog, TableName name) {
        return catalog.equals(catalogId) && name.equals(table);
    }

    boolean isCoveredBy(CatalogId catalog, TableName name, long laterVersion) {
        return isOf(catalog, name) && version <= laterVersion;
    }

    /** @param asOf the version at which the sharer showed that. A later hold may have moved on with it. */
    boolean covers(Retention.Sharer sharer, long asOf) {
        return table != null
                && holder().is(sharer)
                && (version > asOf
                        || IntStream.range(0, sharer.start().size())
                                .allMatch(lane -> at(lane) <= sharer.start().get(lane)));
    }

    long at(int lane) {
        return lane < start.size() ? start.get(lane) : 0;
    }

    long revisionOf(int lane) {
        return lane < revision.size() ? revision.get(lane) : 0;
    }

    static Note of(CatalogId catalog, TableName table, long version, LaneVector start) {
        return new Note(catalog, table, version, start, LaneVector.EMPTY, LaneVector.EMPTY);
    }

    Holder holder() {
        return new Holder(catalogId, requireNonNull(table));
    }

    static LaneVector lowest(Collection<Note> notes, int lanes) {
        return LaneVector.of(IntStream.range(0, lanes)
                .mapToLong(
                        lane -> notes.stream().mapToLong(note -> note.at(lane)).reduce(Long.MAX_VALUE, Math::min))
                .toArray());
    }
}
