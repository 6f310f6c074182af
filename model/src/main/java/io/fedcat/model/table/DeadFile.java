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

    /** The release of level 14 takes such a file for one of no order, which it drops. One of an unknown order would make it refuse to key the table. */
    public static final String NOTED_AT_LEVEL_14 = ".noted.o";

    /** Only publishers absorb such a file, and they absorb no other. So they and other edits never refuse each other. */
    public boolean wasScreened() {
        return path.contains(SCREENED);
    }

    /** Whether it holds the deletes that a table has noted since it was made plain. Its name then has one of these in place of an order. */
    public boolean holdsNotedDeletes() {
        return holdsGraves() && (path.contains(".o0-0-0.") || path.contains(NOTED_AT_LEVEL_14));
    }

    /** Such a file has no origins, and only a keyed table's writers read it. */
    public boolean holdsGraves() {
        return origins == 0;
    }
}
