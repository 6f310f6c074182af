package io.fedcat.model.table;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.codec.PackedList;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.schema.Upsert;
import java.util.List;
import java.util.Optional;

/**
 * A table as one version has it. Schema, mappings and bounds are one value, so a mixed cut cannot be represented.
 *
 * @param id never reused, even when the name is
 * @param changedAt the version at which the table last changed
 * @param catalogId of the catalog that holds the table. Together with {@code id} it names the table's data in a store.
 * @param restoredAt the first version of the catalog's last restore, if the table is older than that, and otherwise 0. Its stores may
 *     then hold what another catalog wrote. The Java client sets it from the catalog's tag; nodes neither keep nor send it.
 * @param plainKeysThrough the catalog's last version at format level 11, if a log's field looks like a {@link LogField} of another
 *     form than a path, and otherwise 0. The Java client sets this too.
 */
public record Table(
        TableName name,
        long id,
        long changedAt,
        Schema schema,
        List<Source> sources,
        @Omittable CatalogId catalogId,
        @Omittable long restoredAt,
        @Omittable long plainKeysThrough) {
    public Table {
        sources = List.copyOf(sources);
    }

    /** A table as a node has it. */
    public Table(TableName name, long id, long changedAt, Schema schema, List<Source> sources, CatalogId catalogId) {
        this(name, id, changedAt, schema, sources, catalogId, 0, 0);
    }

    /** A table of no catalog, as a test or a checker's model builds it. No store can be opened for it. */
    public Table(TableName name, long id, long changedAt, Schema schema, List<Source> sources) {
        this(name, id, changedAt, schema, sources, CatalogId.NONE);
    }

    /** The level that a client must support, or it would misread this table. An earlier one would show dead rows, or nulls for a {@link LogField}. */
    public FormatLevel level() {
        for (int i = 0; i < sources.size(); i++) {
            if (sources.get(i).newFields() != null) {
                return FormatLevel.LEVEL_18;
            }
        }
        Upsert upsert = schema.upsert();
        if ((upsert != null && upsert.nulls() != null)
                || sources.stream().anyMatch(Source::hasOnlyListedSums)
                || hasFieldsWithAStart()) {
            return FormatLevel.LEVEL_18;
        }
        if (schema.layout() != null) {
            return FormatLevel.LEVEL_13;
        }
        return edits().any()
                        || keyed()
                        || schema.hasNestedColumns()
                        || sources.stream().anyMatch(Source::setsAside)
                        || sources.stream().anyMatch(Source::hasDescribedSnapshot)
                        || hasFieldsBeyondPaths()
                ? FormatLevel.LEVEL_12
                : FormatLevel.OLDEST;
    }

    private boolean hasFieldsWithAStart() {
        return schema.recordFormat() == Upsert.Format.DEBEZIUM
                && sources.stream()
                        .flatMap(source -> source.mapping().stream())
                        .anyMatch(field -> field.start() != null);
    }

    /** Whether each cut shows at most one row for each key. See {@link io.fedcat.model.schema.Upsert}. */
    public boolean keyed() {
        return schema.upsert() != null;
    }

    /** The first file store that is the table's own. It holds the table's edits, and cannot be detached once there are any. */
    public Optional<Source> editStore() {
        return sources.stream()
                .filter(source -> source.kind() == SourceKind.FILES && !source.showsAttachedTable())
                .findFirst();
    }

    public void requireEditStore(Source source) {
        if (editStore().filter(store -> store.name().equals(source.name())).isEmpty()) {
            throw ErrorCode.WRONG_SOURCE_KIND.exception(
                    "expected the first own file store of %s, which holds its edits; found '%s'", name, source.name());
        }
    }

    public Edits edits() {
        for (Source source : sources) {
            if (source.bounds() instanceof FileBounds files && files.edits().any()) {
                return files.edits();
            }
        }
        return Edits.NONE;
    }

    /** Every kind of cut passes through this. */
    public void requireReadableBy(FormatLevel client) {
        if (!client.has(FormatLevel.NEWEST) && !client.has(level())) {
            client.requireOfClient(level(), "the table " + name);
        }
    }

    /** This table, for a reader of all its items. See {@link PackedList#forgetDecoded}. */
    public Table decodedAnew() {
        PackedList.forgetDecoded(schema.columns());
        for (Source source : sources) {
            PackedList.forgetDecoded(source.mapping());
            source.marks().forgetDecoded();
            if (source.bounds() instanceof FileBounds files) {
                PackedList.forgetDecoded(files.manifests());
            }
        }
        return this;
    }

    /** Another version of this table. */
    public Table with(long newChangedAt, Schema newSchema, List<Source> newSources) {
        return new Table(name, id, newChangedAt, newSchema, newSources, catalogId, restoredAt, plainKeysThrough);
    }

    /** This table in a catalog whose last restore began at that version, or at 0 if there has been none. */
    public Table afterRestore(long version) {
        return id < version
                ? new Table(name, id, changedAt, schema, sources, catalogId, version, plainKeysThrough)
                : this;
    }

    /** This table in a catalog that was at format level 11 up to that version. */
    public Table withPlainKeysThrough(long version) {
        return version > 0 && hasFieldsBeyondPaths()
                ? new Table(name, id, changedAt, schema, sources, catalogId, restoredAt, version)
                : this;
    }

    /** Whether a log's field looks like a format, or like a part of a record. */
    public boolean hasFieldsBeyondPaths() {
        for (int i = 0; i < sources.size(); i++) {
            if (sources.get(i).hasFieldsBeyondPaths()) {
                return true;
            }
        }
        return false;
    }

    public Optional<Source> find(String sourceName) {
        int index = indexOf(sourceName);
        return index < 0 ? Optional.empty() : Optional.of(sources.get(index));
    }

    public Source source(String sourceName) {
        int index = indexOf(sourceName);
        if (index < 0) {
            throw ErrorCode.UNKNOWN_SOURCE.exception(
                    "expected a source of %s, one of %s; found '%s'",
                    name, sources.stream().map(Source::name).toList(), sourceName);
        }
        return sources.get(index);
    }

    private int indexOf(String sourceName) {
        for (int i = 0; i < sources.size(); i++) {
            if (sources.get(i).name().equals(sourceName)) {
                return i;
            }
        }
        return -1;
    }

    /** This table with {@code replacement} in place of the source of the same name. */
    public Table with(Source replacement) {
        Source[] replaced = new Source[sources.size()];
        for (int i = 0; i < replaced.length; i++) {
            replaced[i] = sources.get(i).name().equals(replacement.name()) ? replacement : sources.get(i);
        }
        return with(changedAt, schema, List.of(replaced));
    }
}
