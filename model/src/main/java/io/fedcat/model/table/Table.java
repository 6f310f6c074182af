package io.fedcat.model.table;

import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Schema;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A table as one version has it. Schema, mappings and bounds are one value, so a mixed cut cannot be represented.
 *
 * @param id never reused, even when the name is
 * @param changedAt the version at which the table last changed
 */
public record Table(TableName name, long id, long changedAt, Schema schema, List<Source> sources) {
    public Table {
        sources = List.copyOf(sources);
    }

    public Optional<Source> find(String sourceName) {
        for (Source source : sources) {
            if (source.name().equals(sourceName)) {
                return Optional.of(source);
            }
        }
        return Optional.empty();
    }

    public Source source(String sourceName) {
        return find(sourceName)
                .orElseThrow(() -> ErrorCode.UNKNOWN_SOURCE.exception(
                        "expected a source of %s, one of %s; found '%s'",
                        name, sources.stream().map(Source::name).toList(), sourceName));
    }

    /** This table with {@code replacement} in place of the source of the same name. */
    public Table with(Source replacement) {
        Source[] replaced = new Source[sources.size()];
        Arrays.setAll(replaced, i -> sources.get(i).name().equals(replacement.name()) ? replacement : sources.get(i));
        return new Table(name, id, changedAt, schema, List.of(replaced));
    }
}
