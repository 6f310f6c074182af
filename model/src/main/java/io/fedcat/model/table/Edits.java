package io.fedcat.model.table;

import io.fedcat.model.codec.Omittable;
import java.util.List;

/**
 * What edits have done to a table. It is what its sources show, less the rows whose origins are in the dead files.
 *
 * @param count how many edits have been saved. Those of a screening publisher are not counted, since they change no row that a cut has shown.
 * @param resetAt the count after the last edit that let origins return to life, or 0. Since then the dead have only grown.
 * @param written how many rows edits have added. Their origins are the positions below it, each in its {@link Author}'s lane of {@link #SOURCE}.
 * @param setAside how many bad records have ever been set aside. Below format level 15, only publishers count theirs.
 */
public record Edits(
        long count,
        @Omittable long resetAt,
        @Omittable long written,
        @Omittable List<DeadFile> dead,
        @Omittable long setAside) {
    /** The source in the origins of the rows that edits add. No real source can have this name. */
    public static final String SOURCE = "fedcat-sql";

    @Omittable.Empty
    public static final Edits NONE = new Edits(0, 0, 0, List.of());

    public Edits {
        dead = List.copyOf(dead);
    }

    public Edits(long count, long resetAt, long written, List<DeadFile> dead) {
        this(count, resetAt, written, dead, 0);
    }

    /** Whether the table has ever been edited. */
    public boolean any() {
        return count > 0 || !dead.isEmpty();
    }

    public Edits without(List<DeadFile> files) {
        return new Edits(
                count,
                resetAt,
                written,
                dead.stream().filter(file -> !files.contains(file)).toList());
    }

    /** The dead files that readers need. */
    public List<DeadFile> ofOrigins() {
        return dead.stream().filter(file -> !file.holdsGraves()).toList();
    }

    public List<DeadFile> ofGraves() {
        return dead.stream().filter(DeadFile::holdsGraves).toList();
    }

    public long deadOrigins() {
        return dead.stream().mapToLong(DeadFile::origins).sum();
    }

    public long lengthOfPaths() {
        long length = 0;
        for (DeadFile file : dead) {
            length += file.path().length();
        }
        return length;
    }
}
