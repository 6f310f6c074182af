package io.fedcat.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
}
