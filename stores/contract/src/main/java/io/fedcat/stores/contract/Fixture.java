package io.fedcat.stores.contract;

import io.fedcat.data.row.Projection;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.MarkChain;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.location.Tenancy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** A table with one source, as a cut would show it. Each change gives it the next schema id, as the catalog does. */
public record Fixture(Table table) {
    public static final String SOURCE = "store";

    private static final CatalogId CATALOG = new CatalogId(0x0123456789abcdefL);

    /** A table with the key {@code id}, a long, and the string {@code note}. */
    public static Fixture of(SourceKind kind, String location) {
        Source source = new Source(
                SOURCE, kind, location, 0, List.of(), kind == SourceKind.FILES ? FileBounds.NONE : LaneBounds.NONE);
        Table table =
                new Table(TableName.parse("test.events"), 1, 1, new Schema(1, List.of()), List.of(source), CATALOG);
        return new Fixture(table)
                .add(new Column(1, "id", ColumnType.parse("long"), true))
                .add(2, "note", "string");
    }

    public Source source() {
        return table.source(SOURCE);
    }

    public Projection all() {
        return Projection.all(table, source());
    }

    public Projection only(String... names) {
        return Projection.of(
                table, source(), Stream.of(names).map(table.schema()::column).toList());
    }

    /** Another table at the same location. */
    public Fixture as(String name, long id) {
        return new Fixture(new Table(
                TableName.parse(name), id, table.changedAt(), table.schema(), table.sources(), table.catalogId()));
    }

    /** A table with the same name, id and location in a catalog that was founded separately. */
    public Fixture inAnotherCatalog() {
        return new Fixture(new Table(
                table.name(), table.id(), table.changedAt(), table.schema(), table.sources(), CatalogId.random()));
    }

    /** The table as a client of a restored catalog has it. */
    public Fixture restoredAt(long version) {
        return new Fixture(table.afterRestore(version));
    }

    /** The same table at a later version, as after a restore. */
    public Fixture atSchema(long id) {
        return new Fixture(table.with(id, new Schema(id, table.schema().columns()), table.sources()));
    }

    public Fixture add(int id, String name, String type) {
        return add(new Column(id, name, ColumnType.parse(type), false));
    }

    /** Adds a column to the key. */
    public Fixture addKey(int id, String name, String type) {
        return add(new Column(id, name, ColumnType.parse(type), true));
    }

    public Fixture drop(String name) {
        List<Column> columns = new ArrayList<>(table.schema().columns());
        List<Field> mapping = new ArrayList<>(source().mapping());
        mapping.remove(indexOf(name));
        columns.remove(indexOf(name));
        return with(columns, mapping);
    }

    /** Renames or widens a column. */
    public Fixture change(String name, String newName, String type) {
        Column old = table.schema().column(name);
        List<Column> columns = new ArrayList<>(table.schema().columns());
        columns.set(indexOf(name), new Column(old.id(), newName, ColumnType.parse(type), old.key()));
        return with(columns, source().mapping());
    }

    public Fixture map(String name, String field) {
        List<Field> mapping = new ArrayList<>(source().mapping());
        mapping.set(indexOf(name), new Field(table.schema().column(name).id(), field, nextSchemaId(), true));
        return with(table.schema().columns(), mapping);
    }

    /** Sets a column's field anew under the same name, as widening a float does, and attaching a log again. */
    public Fixture keep(String name) {
        List<Field> mapping = new ArrayList<>(source().mapping());
        mapping.set(indexOf(name), mapping.get(indexOf(name)).keptIn(nextSchemaId()));
        return with(table.schema().columns(), mapping);
    }

    /** Gives a log's newest column its mark. */
    public Fixture marked(String name, LaneVector end) {
        MarkChain marks =
                source().marks().plus(List.of(table.schema().column(name).id()), end);
        return new Fixture(table.with(source().with(source().mapping(), marks)));
    }

    /** What is retained of a log or row store, read at the version that made this schema. */
    public Retention retaining(LaneVector start, LaneVector revision) {
        return retention(0, List.of(), start, revision, List.of(), List.of());
    }

    /** What is retained of a file store. */
    public Retention retaining(long lastToken, List<Long> liveTokens, FileBounds... versions) {
        List<Snapshot> snapshots = Stream.of(versions)
                .map(FileBounds::snapshot)
                .filter(Objects::nonNull)
                .toList();
        List<String> manifests = Stream.of(versions)
                .flatMap(bounds -> bounds.manifests().stream())
                .map(Manifest::path)
                .toList();
        return retention(lastToken, liveTokens, LaneVector.EMPTY, LaneVector.EMPTY, snapshots, manifests);
    }

    private Retention retention(
            long lastToken,
            List<Long> liveTokens,
            LaneVector start,
            LaneVector revision,
            List<Snapshot> snapshots,
            List<String> manifests) {
        List<String> fields = source().mapping().stream().map(Field::name).toList();
        Retention.Store store = new Retention.Store(
                table.id(),
                SOURCE,
                source().kind(),
                source().location(),
                Tenancy.of(table, source()).identity(),
                start,
                revision,
                fields,
                snapshots,
                manifests,
                LaneVector.zeros(source().kind() == SourceKind.LOG ? start.size() : 0));
        return new Retention(
                table.schema().id(),
                table.schema().id(),
                lastToken,
                liveTokens,
                List.of(store),
                List.of(),
                table.catalogId());
    }

    /** The source as the next commit would leave it, were that to drop the table. */
    public Retention.Departed departed(long lastToken) {
        return new Retention.Departed(
                nextSchemaId(), lastToken, table.id(), SOURCE, source().kind(), source().location());
    }

    private Fixture add(Column column) {
        List<Column> columns = new ArrayList<>(table.schema().columns());
        List<Field> mapping = new ArrayList<>(source().mapping());
        String field = Source.freshField(source().kind(), 0, column);
        columns.add(column);
        mapping.add(new Field(column.id(), field, nextSchemaId(), false));
        return with(columns, mapping);
    }

    private Fixture with(List<Column> columns, List<Field> mapping) {
        Source source = source().with(mapping, source().marks());
        Schema schema = new Schema(nextSchemaId(), columns);
        return new Fixture(table.with(schema.id(), schema, List.of(source)));
    }

    private long nextSchemaId() {
        return table.schema().id() + 1;
    }

    private int indexOf(String name) {
        return table.schema().columns().indexOf(table.schema().column(name));
    }
}
