package io.fedcat.workers.load;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.data.row.Values;
import io.fedcat.model.schema.Schema;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A file, or its beginning, as a table remembers it. Each digest is of its bytes and its directories, and either may show that another
 * file is the same.
 *
 * @param byValues has the values that they gave, by column. It outlasts a directory's new spelling.
 * @param byNames has them as they were spelt. It outlasts a change of the columns.
 * @param again short digests of the names under which it was loaded again, the oldest first
 * @param identity absent if it was noted below format level 15
 */
record KnownFile(
        String byValues,
        String byNames,
        List<String> again,
        @Nullable FileIdentity identity) {
    private static final int DIGEST_LENGTH = 12;
    private static final int NAME_LENGTH = 7;

    /** Up to this section's end. */
    static KnownFile of(Section section, Schema schema) {
        LoadedFile file = section.file();
        StringBuilder values = new StringBuilder(section.content());
        file.naming(() -> file.constants(schema)).forEach((id, value) -> {
            String text = Values.text(value);
            values.append(' ')
                    .append(id)
                    .append(' ')
                    .append(text.length())
                    .append(' ')
                    .append(text);
        });
        StringBuilder names = new StringBuilder(section.content());
        file.directoryValues()
                .forEach((name, value) -> names.append('/')
                        .append(name)
                        .append(value.map("="::concat).orElse("")));
        return new KnownFile(
                digestOf(values, DIGEST_LENGTH), digestOf(names, DIGEST_LENGTH), List.of(), file.identity());
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static KnownFile parse(String text) {
        List<String> words = List.of(text.split(" ", -1));
        String[] parts = words.get(0).split("@", 2);
        String digests = parts[0];
        return new KnownFile(
                digests.substring(0, DIGEST_LENGTH),
                digests.substring(digests.length() - DIGEST_LENGTH),
                words.subList(1, words.size()),
                parts.length == 1 ? null : FileIdentity.parse(parts[1]));
    }

    @JsonValue
    String text() {
        return byValues
                + (byNames.equals(byValues) ? "" : byNames)
                + (identity == null ? "" : "@" + identity.text())
                + again.stream().map(" "::concat).collect(joining());
    }

    /** Whether a load under this name, or under none, counts it as loaded. */
    boolean countsUnder(@Nullable String name) {
        return name == null || again.contains(digestOf(name, NAME_LENGTH));
    }

    /** With the names of what it replaces, and this one. */
    KnownFile after(@Nullable KnownFile earlier, @Nullable String name) {
        Set<String> names = new LinkedHashSet<>(earlier == null ? List.of() : earlier.again);
        if (name != null) {
            names.add(digestOf(name, NAME_LENGTH));
        }
        return new KnownFile(byValues, byNames, List.copyOf(names), identity);
    }

    KnownFile withNewestNames(int most) {
        return new KnownFile(
                byValues, byNames, again.subList(Math.max(0, again.size() - most), again.size()), identity);
    }

    KnownFile withoutIdentity() {
        return new KnownFile(byValues, byNames, again, null);
    }

    /** Whether it is known to be another file than that one, whatever their bytes. */
    boolean isOtherThan(KnownFile other) {
        return identity != null && other.identity != null && !identity.isSameFileAs(other.identity);
    }

    private static String digestOf(CharSequence text, int length) {
        return Section.digestOf(text.toString()).substring(0, length);
    }
}
