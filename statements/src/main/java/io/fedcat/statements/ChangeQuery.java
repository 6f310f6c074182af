package io.fedcat.statements;

import static java.util.stream.Collectors.joining;

import io.fedcat.data.row.OriginColumns;
import io.fedcat.engines.duckdb.Sql;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.duckdb.SqlToken;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An UPDATE or a DELETE as a query. Each row has an origin, and then, for an UPDATE, a value for each column. */
final class ChangeQuery {
    /** Some of the tokens that no alias can follow. */
    private static final Pattern BEFORE_A_COLUMN =
            Pattern.compile("(?i)[-+*/%<>=|,.(]|SET|WHERE|AND|OR|NOT|SELECT|WHEN|THEN|ELSE");

    private final Statement statement;
    private final Schema schema;
    private final List<SqlToken> tokens;
    private final boolean hasNameToItself;

    ChangeQuery(Statement statement, Schema schema) {
        this.statement = statement;
        this.schema = schema;
        this.tokens = SqlToken.allOf(statement.afterTable());
        TableName table = statement.table();
        // Another table may have the namespace's name as its alias, and a struct that is called like this one.
        boolean mayBeAnAlias = IntStream.range(0, tokens.size())
                .anyMatch(
                        at -> has(tokens, at, table.namespace()) && !has(tokens, at + 1, ".") && mayEndATable(at - 1));
        this.hasNameToItself = !statement.hasAlias()
                && !mayBeAnAlias
                && IntStream.range(0, tokens.size())
                        .filter(at -> has(tokens, at, table.name()))
                        .allMatch(at -> has(tokens, at - 1, ".")
                                ? has(tokens, at - 2, table.namespace())
                                : has(tokens, at + 1, "."));
    }

    /** The statement as DuckDB is to bind it. It would at once cast a constant, and so take JSON for its own form of a nested value. */
    String asStatement() {
        TableName table = statement.table();
        boolean needsOrigins = OriginColumns.ALL.stream().anyMatch(column -> mentions(column.name()));
        String target = (needsOrigins
                        ? SqlEngine.withOrigins(table)
                        : Sql.name(table.namespace()) + "." + Sql.name(table.name()))
                + (needsOrigins || statement.hasAlias() ? " AS " + statement.alias() : "");
        String where = clause(" WHERE %s", statement.where());
        if (statement.kind() == Statements.Kind.DELETE) {
            return statement.textWith(target, clause(" USING %s", statement.others()) + where);
        }
        List<Column> filled = statement.filled(schema);
        String assignments = IntStream.range(0, filled.size())
                .mapToObj(i -> Sql.name(filled.get(i).name())
                        + clause(
                                filled.get(i).type() instanceof NestedType ? " = lower((%s)::VARCHAR)" : " = %s",
                                statement.values().get(i)))
                .collect(joining(", "));
        return statement.textWith(target, "SET " + assignments + clause(" FROM %s", statement.others()) + where);
    }

    /** @param namesOf gives the names of a query's columns */
    String select(SqlEngine engine, Function<String, List<String>> namesOf) {
        Map<String, String> standIns = standIns(namesOf);
        String alias = statement.alias();
        Function<Column, String> old = column -> alias + "." + Sql.name(column.name());
        String items = OriginColumns.ALL.stream().map(old).collect(joining(", "));
        if (statement.kind() == Statements.Kind.UPDATE) {
            List<Column> filled = statement.filled(schema);
            items += ", "
                    + NewValues.row(
                            schema,
                            filled,
                            i -> NewValues.cast(
                                    shortened(statement.values().get(i)),
                                    filled.get(i).type()),
                            old);
        }
        String select = "%s SELECT %s FROM %s AS %s%s%s"
                .formatted(
                        statement.with(),
                        items,
                        target(standIns),
                        alias,
                        clause(", %s", statement.others()),
                        clause(" WHERE (%s)", statement.where()));
        String name = Words.of(alias).get(0).name();
        List<String> hidden = Stream.concat(OriginColumns.ALL.stream().map(Column::name), standIns.keySet().stream())
                .toList();
        return mentions(name, ".", "*") ? engine.hidingFromStars(select, name, hidden) : select;
    }

    private String clause(String form, String sql) {
        return sql.isEmpty() ? "" : form.formatted(shortened(sql));
    }

    /** With {@code name.column} for {@code namespace.name.column}, if the statement calls nothing else by the table's name. */
    private String shortened(String sql) {
        if (!hasNameToItself) {
            return sql;
        }
        List<SqlToken> own = SqlToken.allOf(sql);
        StringBuilder shortened = new StringBuilder();
        int copied = 0;
        for (int at = 0; at < own.size(); at++) {
            if (has(
                            own,
                            at,
                            statement.table().namespace(),
                            ".",
                            statement.table().name(),
                            ".")
                    && !has(own, at - 1, ".")
                    && own.get(at).start() >= copied) {
                shortened.append(sql, copied, own.get(at).start()).append(' ');
                copied = own.get(at + 2).start();
            }
        }
        return shortened + sql.substring(copied);
    }

    /**
     * As a value, the table's alias must mean a row without its origin, and {@code namespace.name.column} must be found
     * although there is an alias. DuckDB looks for a column first, so a further column stands in for each, unless a real one has that name.
     */
    private Map<String, String> standIns(Function<String, List<String>> namesOf) {
        TableName table = statement.table();
        String alias = Words.of(statement.alias()).get(0).name();
        String row = schema.columns().stream()
                .map(column -> Sql.name(column.name()))
                .collect(joining(", ", "struct_pack(", ")"));
        Map<String, String> standIns = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        if (!statement.hasAlias() && !hasNameToItself && mentions(table.namespace(), ".", table.name(), ".")) {
            standIns.put(table.namespace(), "struct_pack(%s := %s)".formatted(Sql.name(table.name()), row));
        }
        // In t.to_json() it is a value too.
        if (IntStream.range(0, tokens.size())
                .anyMatch(at -> has(tokens, at, alias) && (!has(tokens, at + 1, ".") || has(tokens, at + 3, "(")))) {
            standIns.put(alias, row);
        }
        schema.columns().forEach(column -> standIns.remove(column.name()));
        if (!standIns.isEmpty() && !statement.others().isEmpty()) {
            namesOf.apply(statement.with() + " SELECT * FROM " + statement.others())
                    .forEach(standIns::remove);
        }
        return standIns;
    }

    private String target(Map<String, String> standIns) {
        TableName table = statement.table();
        return standIns.isEmpty()
                ? SqlEngine.withOrigins(table)
                : standIns.entrySet().stream()
                        .map(standIn -> standIn.getValue() + " AS " + Sql.name(standIn.getKey()))
                        .collect(joining(", ", "(SELECT *, ", " FROM " + SqlEngine.withOrigins(table) + ")"));
    }

    private boolean mayEndATable(int at) {
        return at >= 0 && !BEFORE_A_COLUMN.matcher(tokens.get(at).text()).matches();
    }

    private boolean mentions(String... words) {
        return IntStream.range(0, tokens.size()).anyMatch(at -> has(tokens, at, words));
    }

    private static boolean has(List<SqlToken> tokens, int at, String... words) {
        return at >= 0
                && at + words.length <= tokens.size()
                && IntStream.range(0, words.length)
                        .allMatch(i -> tokens.get(at + i).names(words[i]));
    }
}
