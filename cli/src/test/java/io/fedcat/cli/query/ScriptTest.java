package io.fedcat.cli.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 'a;''b;'",
                "SELECT 1 AS \"a;b\"",
                "SELECT /* ; ' */ 1",
                "SELECT /* /* */ ; DELETE FROM n.t; */ 1",
                "SELECT -- \r 1",
                "SELECT 1 AS a$b$",
                "SELECT $é$;$é$",
                "SELECT -- it's ;\n 1",
                "SELECT $$;'$$, $a$ $$; $a$",
                "SELECT e'\\';'",
                "SELECT '\\'"
            })
    void onlyABareSemicolonEndsAQuery(String query) {
        assertThat(Script.of(query + "; SELECT 2;")).isEqualTo(new Script(List.of(query, "SELECT 2"), true));
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "SELECT ';", "SELECT 1 /* ;", "SELECT $$;"})
    void aQueryWithoutItsSemicolonIsIncomplete(String query) {
        assertThat(Script.of(query)).isEqualTo(new Script(List.of(query), false));
    }

    @Test
    void commentsAndStraySemicolonsAreNoQueries() {
        assertThat(Script.of("-- first\n;; SELECT 1; /* last */")).isEqualTo(new Script(List.of("SELECT 1"), true));
    }

    /** Whatever DuckDB can parse, it must cut at the same places. */
    @Test
    void generatedScriptsAreCutWhereDuckDbCutsThem() throws SQLException {
        List<String> parts = List.of(
                "; SELECT 1 ",
                "; SELECT 1",
                "; SELECT ",
                "; SELECT ",
                "/*",
                "*/",
                "/*",
                "*/",
                "--",
                "\n",
                "\r",
                "'",
                "'",
                "e'",
                "\\",
                "\"",
                "$$",
                "$a$",
                " ",
                "a",
                "+",
                "/",
                "*",
                "-",
                "1",
                "x'",
                "'\n'",
                "e'a'\n'",
                "\\'",
                "\f");
        Random random = new Random(1);
        int parsed = 0;
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                PreparedStatement count = duckDb.prepareStatement(
                        "SELECT json_array_length(json_serialize_sql(?::varchar), 'statements')")) {
            for (int i = 0; i < 30_000; i++) {
                String script = "SELECT "
                        + random.ints(1 + random.nextInt(9), 0, parts.size())
                                .mapToObj(parts::get)
                                .collect(joining()) + "; SELECT 2";
                count.setString(1, script);
                try (ResultSet statements = count.executeQuery()) {
                    if (statements.next() && statements.getInt(1) > 0) {
                        parsed++;
                        assertThat(Script.of(script).queries()).as(script).hasSize(statements.getInt(1));
                    }
                }
            }
        }
        assertThat(parsed).isGreaterThan(500);
    }
}
