package io.fedcat.model.table;

import com.fasterxml.jackson.annotation.JsonIgnore;

/**
 * A file store's snapshot pointer.
 *
 * @param id the Iceberg snapshot id
 * @param metadata the Iceberg metadata file that describes it, absolute or relative to the source's location. For an
 *     attached table it may name the snapshot's manifest list instead, which outlives the owner's metadata files.
 * @param schemaId the newest schema that any of its files may have been written under
 */
public record Snapshot(long id, String metadata, long schemaId) {
    // How the checksums of an attached snapshot's files begin, after its ids. No name there has such a character.
    public static final String GROUP_OF_SUMS = "~";
    public static final String SUM_OF_FILE = "!";
    public static final String FILE_OF_SUMS = SUM_OF_FILE + "@";

    private static final int MAX_TOKEN_DIGITS = 18;
    private static final String TABLE_UUID = "#table=";

    /** Whether somebody else wrote it. Every snapshot that fedcat writes carries a token, and no attached one may. */
    public boolean wasAttached() {
        return tokenIn(metadata) == 0;
    }

    /** Whether it is an attached one with delete files. */
    @JsonIgnore
    public boolean hasDeletes() {
        return metadata.indexOf("&deletes", metadata.lastIndexOf('/')) >= 0;
    }

    /** Readers of level 11 would take such a text for the name of a file. */
    public static boolean describesFields(String metadata) {
        return metadata.contains("&ids=");
    }

    /** Readers of level 17 would check none of such a snapshot's files. */
    public static boolean hasOnlyListedSums(String metadata) {
        int ids = metadata.indexOf("&ids=");
        return ids >= 0 && metadata.indexOf(GROUP_OF_SUMS, ids) < 0 && metadata.indexOf(SUM_OF_FILE, ids) >= 0;
    }

    /** Whether the table's own file store has the checksums of such a snapshot's files. */
    public static boolean namesFileOfSums(String metadata) {
        return describesFields(metadata) && metadata.indexOf(FILE_OF_SUMS, metadata.indexOf("&ids=")) >= 0;
    }

    /** Where workers look for the later snapshots of an attached table, still encoded. It is empty if they do not. */
    public static String followedIn(String metadata) {
        int start = metadata.indexOf("&follow=", metadata.lastIndexOf('/'));
        return start < 0 || !describesFields(metadata) ? "" : metadata.substring(start);
    }

    /** The UUID of the attached Iceberg table. It is empty if the text names none. */
    public static String tableUuidIn(String metadata) {
        int start = metadata.lastIndexOf(TABLE_UUID);
        int end = metadata.indexOf('&', start);
        return start < 0 || end < 0 ? "" : metadata.substring(start + TABLE_UUID.length(), end);
    }

    /**
     * The token that a file was written under, or 0 if fedcat did not name the file. Such a name begins with {@code t}, the token
     * without leading zeros, and a hyphen. Every hand-off asks, and a regular expression took a twentieth of its time.
     */
    public static long tokenIn(String path) {
        int first = path.lastIndexOf('/') + 2;
        int end = path.indexOf('-', first);
        if (end < 0 || end - first > MAX_TOKEN_DIGITS || path.charAt(first - 1) != 't' || path.charAt(first) == '0') {
            return 0;
        }
        long token = 0;
        for (int i = first; i < end; i++) {
            char digit = path.charAt(i);
            if (digit < '0' || digit > '9') {
                return 0;
            }
            token = 10 * token + (digit - '0');
        }
        return token;
    }
}
