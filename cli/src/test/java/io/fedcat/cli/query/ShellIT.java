package io.fedcat.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.jline.terminal.Terminal;
import org.jline.terminal.impl.DumbTerminal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ShellIT {
    @Test
    void aSessionOutlivesMistakesAndKeepsItsSettings(@TempDir Path dir) throws IOException {
        String typed = """
                SELECT nonsense FROM a.b;
                \\format csv
                SHOW TABLES;
                SELECT count(*) AS "n;"
                  FROM a.b WHERE id != 1;
                \\at 0
                FROM a.b;
                \\q
                SELECT 'too late';
                """;
        ByteArrayOutputStream shown = new ByteArrayOutputStream();
        StringWriter results = new StringWriter();
        try (LocalCluster cluster = LocalCluster.in(dir.resolve("cluster"))
                        .nodes(1)
                        .inMemory()
                        .start();
                FedcatClient client = cluster.connect();
                Stores stores = new Stores();
                Terminal terminal = new DumbTerminal(new ByteArrayInputStream(typed.getBytes(UTF_8)), shown)) {
            List<ColumnSpec> columns = List.of(new ColumnSpec("id", ColumnType.parse("long"), true));
            client.submit(Commit.of("test", new CreateTable(TableName.parse("a.b"), columns, List.of())))
                    .join()
                    .orThrow();
            PrintWriter out = new PrintWriter(results);
            QueryRunner runner = new QueryRunner(new LocalBackend(new SqlEngine(stores), () -> client), out, out);

            new Shell(runner, new QueryRunner.Settings(Format.TABLE, null), terminal, dir.resolve("history")).run();
        }

        assertThat(results).hasToString("name\na.b\nn;\n0\n");
        assertThat(shown.toString(UTF_8)).contains("\"nonsense\" not found", "fedcat@0> ", "unknown_table");
        assertThat(dir.resolve("history")).content().contains("SHOW TABLES;");
    }
}
