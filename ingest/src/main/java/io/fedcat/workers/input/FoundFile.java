package io.fedcat.workers.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * A file of a load or an ingest.
 *
 * @param directories what those such as {@code day=2027-01-31} say of its rows, as they spell it, by names in lower case. A null is empty.
 */
public record FoundFile(Path path, SortedMap<String, Optional<String>> directories) {
    private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";

    private static final Pattern BARE_PERCENT = Pattern.compile("%(?!\\p{XDigit}{2})");

    /** A pipe, or a copy of what one gave. */
    public static FoundFile withoutDirectories(Path path) {
        return new FoundFile(path, new TreeMap<>());
    }

    /** A link's name may lack the directories of its target, and the target those of the link. */
    static FoundFile of(Path path, Schema schema) throws IOException {
        Path directory = requireNonNull(path.toAbsolutePath().getParent());
        SortedMap<String, Optional<String>> values =
                valuesIn(requireNonNull(path.toRealPath().getParent()));
        values.putAll(valuesOfDirectory(directory, schema));
        return new FoundFile(path, values);
    }

    static SortedMap<String, Optional<String>> valuesOfDirectory(Path directory, Schema schema) throws IOException {
        Path real = directory.toRealPath();
        SortedMap<String, Optional<String>> values = valuesIn(real);
        valuesIn(directory.toAbsolutePath().normalize()).forEach((name, value) -> {
            Optional<String> other = values.put(name, value);
            if (other != null && !other.equals(value) && schema.find(name).isPresent()) {
                throw ErrorCode.MALFORMED.exception(
                        "expected one value for '%s'; found that %s is a link to %s. Name that directory, or copy it",
                        name, directory, real);
            }
        });
        return values;
    }

    /** The text that its directories give a column. */
    public Optional<String> valueFor(Column column) {
        // Writers escape some characters as a URL does, but a plus stands for itself.
        return directories
                .getOrDefault(column.name().toLowerCase(Locale.ROOT), Optional.empty())
                .map(text -> URLDecoder.decode(
                        BARE_PERCENT.matcher(text).replaceAll("%25").replace("+", "%2B"), UTF_8));
    }

    /** The columns that its directories give a value. */
    public List<Column> columnsGiven(Schema schema) {
        return directories.entrySet().stream()
                .filter(directory -> directory.getValue().isPresent())
                .flatMap(directory -> schema.find(directory.getKey()).stream())
                .toList();
    }

    private static SortedMap<String, Optional<String>> valuesIn(Path directory) {
        SortedMap<String, Optional<String>> values = new TreeMap<>();
        for (Path name : directory) {
            String[] parts = name.toString().split("=", 2);
            if (parts.length == 2) {
                values.put(
                        parts[0].toLowerCase(Locale.ROOT),
                        Optional.of(parts[1]).filter(value -> !value.equals(HIVE_NULL)));
            }
        }
        return values;
    }
}
