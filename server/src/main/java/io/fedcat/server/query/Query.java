package io.fedcat.server.query;

import io.fedcat.catalog.access.Rights;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A read that needs the whole catalog, as a value that a read replica can send to a voter. The factory methods say what
 * the fields mean for each kind.
 *
 * @param client the newest level that the asker supports. It is written last, where the oldest level's release does not look
 */
public record Query(
        Kind kind, List<TableName> tables, @Nullable String name, long version, int limit, FormatLevel client) {
    private static final List<Kind> KINDS = List.of(Kind.values());

    /** A listing's {@code version} says which it is: below 0 by definitions, 0 of all, 1 by namespaces, and from this on by changes. */
    private static final long FIRST_OF_CHANGES = 2;

    public enum Kind {
        TABLES,
        PINS,
        RESTORES,
        CLAIMS,
        PROGRESS,
        ROW_COUNTS,
        RETENTION,
        RETENTION_SINCE,
        SCHEMAS,
        ACTIVITY,
        HISTORY,
        CHANGES,
        CUT_AT_PIN,
        FLAT_CUT_AT_PIN,
        BACKUP,
        HEALTH,
        TROUBLED_TABLES
    }

    private Query(Kind kind, List<TableName> tables, @Nullable String name, long version, int limit) {
        this(kind, tables, name, version, limit, FormatLevel.OLDEST);
    }

    public Query askedBy(FormatLevel supported) {
        return new Query(kind, tables, name, version, limit, supported);
    }

    /** A query with no parameter but these tables. */
    public static Query of(Kind kind, TableName... tables) {
        return new Query(kind, List.of(tables), null, 0, 0);
    }

    public static Query page(Kind kind, @Nullable String namespace, @Nullable TableName after, int limit) {
        return new Query(kind, Stream.ofNullable(after).toList(), namespace, 0, limit);
    }

    public static Query onePerNamespace(@Nullable TableName after, int limit) {
        return new Query(Kind.TABLES, Stream.ofNullable(after).toList(), null, 1, limit);
    }

    public static Query definedAfter(long version, @Nullable String namespace, @Nullable TableName after, int limit) {
        return new Query(Kind.TABLES, Stream.ofNullable(after).toList(), namespace, -version, limit);
    }

    /** A voter of a release that lacks this lists all tables. */
    public static Query changedAfter(long version, @Nullable String namespace, @Nullable TableName after, int limit) {
        return new Query(Kind.TABLES, Stream.ofNullable(after).toList(), namespace, version + FIRST_OF_CHANGES, limit);
    }

    public static Query restores(@Nullable TableName after, int limit) {
        return new Query(Kind.RESTORES, Stream.ofNullable(after).toList(), null, 0, limit);
    }

    public static Query history(TableName table, @Nullable Long before, int limit) {
        return new Query(Kind.HISTORY, List.of(table), null, before == null ? Long.MAX_VALUE : before, limit);
    }

    public static Query changes(TableName table, long after, int limit) {
        return new Query(Kind.CHANGES, List.of(table), null, after, limit);
    }

    public static Query retentionSince(TableName table, long version) {
        return new Query(Kind.RETENTION_SINCE, List.of(table), null, version, 0);
    }

    public static Query cutAtPin(String pin, List<TableName> tables) {
        return new Query(Kind.CUT_AT_PIN, tables, pin, 0, 0);
    }

    public static Query flatCutAtPin(String pin, TableName table) {
        return new Query(Kind.FLAT_CUT_AT_PIN, List.of(table), pin, 0, 0);
    }

    public static Query read(ByteReader in) {
        return new Query(
                in.oneOf(KINDS),
                in.list(TableName::read),
                in.flag() ? in.text() : null,
                in.number(),
                in.upTo(Integer.MAX_VALUE),
                in.remaining() == 0 ? FormatLevel.OLDEST : FormatLevel.of(in.number()));
    }

    public ByteWriter write(ByteWriter out) {
        out.number(KINDS.indexOf(kind)).list(tables, TableName::write).flag(name != null);
        return (name == null ? out : out.text(name))
                .number(version)
                .number(limit)
                .number(client.number());
    }

    /**
     * Checks what the query's route checks, for a voter that takes the query from a read replica.
     *
     * @throws CatalogException {@code forbidden}
     */
    public void requireAllowed(Rights asker) {
        asker.requireAnyGrant();
        switch (kind) {
            // These leave out what the asker may not see, and their table is only where a page begins.
            case TABLES, HEALTH, TROUBLED_TABLES, PINS -> {}
            case BACKUP, RESTORES -> asker.require(Privilege.ADMIN, Scope.ALL);
            default -> tables.forEach(table -> asker.require(Privilege.READ, table));
        }
    }

    /** Of a listing. It is 0 if that is of all tables. */
    long onlyDefinedAfter() {
        return Math.max(0, -version);
    }

    /** Likewise. */
    long onlyChangedAfter() {
        return version > FIRST_OF_CHANGES ? version - FIRST_OF_CHANGES : 0;
    }

    boolean isOnePerNamespace() {
        return kind == Kind.TABLES && version == 1;
    }

    TableName table() {
        return tables.get(0);
    }

    @Nullable
    TableName pageAfter() {
        return tables.isEmpty() ? null : table();
    }
}
