package io.fedcat.model.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Digest;
import io.fedcat.model.codec.Omittable;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What becomes of the fields that a log's producers send and no column reads.
 *
 * @param known paths that are left out on purpose. They are never added, kept or reported.
 * @param dropped the same for the fields that columns have had, of which the catalog keeps only digests
 * @param added how many columns {@link io.fedcat.model.change.AddFields} has added since the policy was set
 */
public record NewFields(
        Policy policy,
        @Omittable List<String> known,
        @Omittable List<Long> dropped,
        @Omittable int added) {
    /** What a log without the setting does. */
    public static final NewFields DEFAULT = new NewFields(Policy.REPORT, List.of(), List.of(), 0);

    public static final int MOST_ADDED = 256;

    /** Of the unread fields of one log. */
    public static final int MOST_NAMED = 100;

    public enum Policy {
        /** The table's health names them. */
        REPORT,
        /** A field that a schema declares gets a column before its first record is published. */
        ADD,
        IGNORE;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public NewFields {
        known = requirePaths(known);
        dropped = dropped.stream().sorted().toList();
    }

    /** In order, and each once. */
    public static List<String> requirePaths(List<String> paths) {
        Limits.atMost("known fields", paths.size(), Limits.COLUMNS_PER_TABLE);
        paths.forEach(path -> Limits.text("a known field", path));
        return paths.stream().distinct().sorted().toList();
    }

    /** Whether a path of a record's value is known or was dropped. */
    public boolean leavesOut(String path) {
        return Collections.binarySearch(known, path) >= 0
                || (!dropped.isEmpty()
                        && LogField.namesOf(path)
                                .anyMatch(name ->
                                        Collections.binarySearch(dropped, Digest.of(name.getBytes(UTF_8))) >= 0));
    }

    /** Whether a field was dropped that has neither one of these paths nor a known one. */
    public boolean hasDroppedOtherThan(Stream<String> paths) {
        return !dropped.isEmpty()
                && !Stream.concat(known.stream(), paths)
                        .flatMap(LogField::namesOf)
                        .map(name -> Digest.of(name.getBytes(UTF_8)))
                        .collect(Collectors.toSet())
                        .containsAll(dropped);
    }

    public void write(ByteWriter out) {
        out.number(List.of(Policy.values()).indexOf(policy)).number(added);
        out.list(known, ByteWriter::text);
        out.list(dropped, ByteWriter::number);
    }

    public static NewFields read(ByteReader in) {
        Policy policy = in.oneOf(List.of(Policy.values()));
        int added = in.upTo(MOST_ADDED);
        return new NewFields(policy, in.list(ByteReader::text), in.list(ByteReader::number), added);
    }
}
