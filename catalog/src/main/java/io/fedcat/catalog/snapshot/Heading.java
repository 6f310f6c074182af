package io.fedcat.catalog.snapshot;

import io.fedcat.model.FormatLevel;
import java.util.Optional;
import java.util.stream.IntStream;

/** The text with which a snapshot or a backup begins. It ends in the level at which the rest was written. */
public record Heading(String prefix) {
    public String at(FormatLevel level) {
        return prefix + level;
    }

    /** Empty if the text is something else, or names a level that this release does not support. */
    public Optional<FormatLevel> levelIn(String text) {
        return IntStream.rangeClosed(FormatLevel.OLDEST.number(), FormatLevel.NEWEST.number())
                .mapToObj(FormatLevel::new)
                .filter(level -> at(level).equals(text))
                .findAny();
    }
}
