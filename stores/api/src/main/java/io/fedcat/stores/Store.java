package io.fedcat.stores;

import io.fedcat.model.retention.Retention;
import io.fedcat.stores.hold.Board;
import java.util.List;

/**
 * What every store promises.
 *
 * <ul>
 *   <li>Any number of threads and processes may use it at once. One that is killed or frozen at any point corrupts
 *       nothing, and holds up the others for seconds at most.
 *   <li>What a method has written is durable when it returns, and invisible until a commit names it.
 *   <li>A read gives exactly the rows that its bounds name, or throws. It never gives fewer.
 *   <li>It remembers the newest restore that took it over, and refuses the writes and deletions of older catalogs. What that
 *       restore found in it is {@linkplain #kept kept} until an operator discards it.
 *   <li>Failures are {@link io.fedcat.data.error.StoreException}s.
 * </ul>
 */
public interface Store extends AutoCloseable {
    /**
     * Frees what no retained version of the table uses, and nothing that another table uses. The retention may be of
     * any age: an old one frees less, or fails. One that does not mention this store frees nothing.
     *
     * @return about how many bytes were freed
     */
    long collect(Retention retention);

    /**
     * Frees all that fedcat wrote for a source that no retained version has. It leaves whatever others wrote, and what
     * was written for a later source, even of the same name. Doing it again does no harm. It also leaves what is
     * {@linkplain #kept kept}, and what a later restore has taken over.
     *
     * @return about how many bytes were freed
     */
    long vacate(Retention.Departed source);

    /** Says, for people, what a restore or a salvage has found here that no collector frees until an operator discards it. */
    default List<String> kept() {
        return List.of();
    }

    /**
     * Whether a salvage has given rows of this store up since the last discard. The stores that those rows had moved from may then have
     * their only copy.
     */
    default boolean isSalvaged() {
        return false;
    }

    /** What catalogs have left here, as the one that was restored at this version must know before it takes over. It only reads. */
    default Traces traces(long restoredAt) {
        return Traces.NONE;
    }

    /** Where {@code Notices} are kept at this location. It may have other notes too, and reading it creates nothing. */
    Board noticeBoard();

    @Override
    void close();
}
