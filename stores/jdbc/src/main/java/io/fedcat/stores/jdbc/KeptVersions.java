package io.fedcat.stores.jdbc;

import io.fedcat.model.change.LaneRange;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Copies of the versions that a restore, a salvage or a faulty hand-off has erased from one lane, within one transaction. Each copy is a SQL table
 * with all of the lane's columns, and the SQL table {@code kept} lists them. Nothing but an operator's discard deletes one.
 */
final class KeptVersions {
    /** Ends the name of a copy of the deleted rows that a salvage put in place of those that it gave up. */
    static final String GIVEN_UP = "_given_up";

    /** Begins the name of a copy of rows that were handed off, and that the table does not have. */
    static final String UNCOPIED = "kept_uncopied_";

    /** Names a copy of what came after a revision. An earlier release did not say how much of that was known to be saved. */
    private static final Pattern LATER = Pattern.compile("kept_\\d+(?:_saved_(\\d{1,18}))?");

    private final Transaction sql;
    private final LaneState state;

    KeptVersions(Transaction sql, LaneState state) {
        this.sql = sql;
        this.state = state;
    }

    /** Copies the versions that meet a condition, unless there are none or this transaction has run before. */
    void copy(String name, String condition) throws SQLException {
        long count = sql.query(row -> row.getLong(1), "SELECT count(*) FROM versions WHERE " + condition)
                .get(0);
        if (count > 0 && !tables().contains(name)) {
            sql.execute("CREATE TABLE IF NOT EXISTS kept (name TEXT PRIMARY KEY, versions BIGINT)");
            sql.execute("CREATE TABLE " + name + " AS SELECT * FROM versions WHERE " + condition);
            sql.execute("INSERT INTO kept VALUES (?, ?)", name, count);
            state.countKept(state.keptVersions() + count);
        }
    }

    /** As {@link #copy}, for versions of which the last may never have been saved. */
    void copyLater(long token, String condition) throws SQLException {
        String prefix = "kept_" + token + "_saved_";
        if (tables().stream().noneMatch(name -> name.startsWith(prefix))) {
            copy(prefix + state.knownCommitted(), condition);
        }
    }

    /** The revision up to which a copy's versions are known to have been saved. */
    long savedIn(String copy) throws SQLException {
        Matcher name = LATER.matcher(copy);
        if (!name.matches()) {
            return state.knownCommitted();
        }
        // Each write is built on a saved one, so only the last can be in doubt.
        return name.group(1) == null
                ? sql.query(row -> row.getLong(1), "SELECT max(fedcat_since) - 1 FROM " + Fields.quote(copy))
                        .get(0)
                : Long.parseLong(name.group(1));
    }

    List<LaneRange> uncopied(int lane) throws SQLException {
        return tables().stream()
                .map(Pattern.compile(UNCOPIED + "(\\d{1,18})_(\\d{1,18})")::matcher)
                .filter(Matcher::matches)
                .map(name -> LaneRange.of(lane, Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
                .toList();
    }

    boolean marksSalvage() throws SQLException {
        return tables().stream().anyMatch(name -> name.endsWith(GIVEN_UP));
    }

    /** For people, to follow the lane's name. */
    String describe() throws SQLException {
        List<String> lines = new ArrayList<>();
        describe(
                name -> !name.endsWith(GIVEN_UP) && !name.startsWith(UNCOPIED),
                "keeps %s versions of rows that a restore or a salvage set aside",
                lines);
        describe(
                name -> name.endsWith(GIVEN_UP),
                "keeps the table's logs from being trimmed, which may have the only copy of the %s rows that a salvage gave up."
                        + " It has their positions",
                lines);
        describe(
                name -> name.startsWith(UNCOPIED),
                "keeps %s versions of rows that were handed off, of which the table lacks some, or has other values",
                lines);
        return String.join(". It also ", lines);
    }

    private void describe(Predicate<String> wanted, String what, List<String> lines) throws SQLException {
        List<String> names = tables().stream().filter(wanted).toList();
        long versions = 0;
        for (String name : names) {
            versions += sql.query(row -> row.getLong(1), "SELECT versions FROM kept WHERE name = ?", name)
                    .get(0);
        }
        if (versions > 0) {
            lines.add(what.replace("%s", Long.toString(versions)) + ", in its SQL tables " + names);
        }
    }

    List<String> tables() throws SQLException {
        return state.keptVersions() == 0
                ? List.of()
                : sql.queryNames(row -> row.getString(1), "SELECT name FROM kept ORDER BY name");
    }

    void discard() throws SQLException {
        for (String name : tables()) {
            sql.execute("DROP TABLE IF EXISTS " + Fields.quote(name));
        }
        sql.execute("DROP TABLE IF EXISTS kept");
        state.countKept(0);
    }
}
