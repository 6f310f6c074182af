package io.fedcat.model.table;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Packing;

/**
 * A file of origins whose rows are no longer part of the table.
 *
 * @param path a name in the table's own metadata directory. It carries its writer's token.
 * @param origins how many it holds. No origin is in two files of one cut.
 */
public record DeadFile(String path, long origins) {
    /** How the path of one that {@link #holdsGraves} ends. */
    public static final String GRAVES = ".graves";

    public static final Packing<DeadFile> PACKING = new Packing<>() {
        @Override
        public void write(ByteWriter out, DeadFile file) {
            out.text(file.path).number(file.origins);
        }

        @Override
        public DeadFile read(ByteReader in) {
            return new DeadFile(in.text(), in.number());
        }

        @Override
        public void check(ByteReader in) {
            in.skipText();
            in.number();
        }
    };

    /** In the name of a file of bad records' origins. */
    public static final String SCREENED = ".screened";

    /** In the name of a file that {@link #hasMasks}. */
    public static final String PLACED = ".placed";

    /** Only publishers absorb such a file, and they absorb no other. So they and other edits never refuse each other. */
    public boolean wasScreened() {
        return path.contains(SCREENED);
    }

    /** Whether its writer may have stored beside it where its newest origins lie. */
    public boolean hasMasks() {
        return path.contains(PLACED);
    }

    /** Such a file has no origins, and only a keyed table's writers read it. */
    public boolean holdsGraves() {
        return origins == 0;
    }
}
