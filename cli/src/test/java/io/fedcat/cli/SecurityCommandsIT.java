package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.CatalogSnapshot;
import io.fedcat.catalog.access.Access;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.local.Exits;
import io.fedcat.local.Jvm;
import io.fedcat.local.net.Port;
import io.fedcat.model.access.Identity;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.codec.Json;
import io.fedcat.model.report.AccessList;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A secured node, set up as docs/security.md says, and used by workers that have only the grants that they need. */
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class SecurityCommandsIT {
    /** It would end a string or a name in SQL, add to a JDBC URL, or match other files, wherever it was not escaped. */
    private static final String HOSTILE = "x'); DROP TABLE t; --\" ?mode=memory#%41 *[a] $(id)";

    @TempDir
    private static Path dir;

    private static Process node;
    private static String url;
    private static Path operator;

    @BeforeAll
    static void start() throws IOException {
        try (Port http = Port.reserveAny();
                Port peer = Port.reserveAny()) {
            String member = "n1@%s:%d:%d".formatted(Port.HOST, http.number(), peer.number());
            Run init = Run.of("security init --cluster cli-test " + member + " --dir", dir.resolve("secrets"));
            assertThat(init.exitCode()).as(init.err()).isZero();
            String section = init.out()
                    .lines()
                    .filter(line -> !line.startsWith("export"))
                    .collect(joining("\n"));
            Path config = Files.writeString(
                    dir.resolve("node.yaml"),
                    "cluster: cli-test\nmember: %s\ndata_dir: %s\nwitness_dir: %s\n%s"
                            .formatted(member, dir.resolve("data"), dir, section));
            Run.of("cluster found --config", config).text();
            node = new ProcessBuilder(Jvm.command(
                            List.of("-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"),
                            Fedcat.class,
                            "server",
                            "--config",
                            config.toString()))
                    .redirectErrorStream(true)
                    .redirectOutput(dir.resolve("node.log").toFile())
                    .start();
            url = "https://" + Port.HOST + ":" + http.number();
            operator = dir.resolve("secrets/operator.secret");
            as(operator, "clock --timeout 2m").text();
        }
    }

    @AfterAll
    static void stop() {
        Exits.kill(node);
    }

    @Test
    void secretsAreTheOwnersAloneAndAreNeverReplaced() throws IOException {
        for (String secret : List.of("ca.key", "node-n1.key", "operator.secret")) {
            assertThat(Files.getPosixFilePermissions(dir.resolve("secrets").resolve(secret)))
                    .containsOnly(PosixFilePermission.OWNER_READ, PosixFilePermission.OWNER_WRITE);
        }
        Run.of("security init --cluster other n1@a:1:2 --dir", dir.resolve("secrets"))
                .assertFailed(ExitCode.FAILED, "already");
    }

    @Test
    void aKeyWorksUntilItIsRevokedAndTheNodeNeverStoresItsSecret() throws IOException {
        Path key = key("ana", "read", "reports");
        String secret = Files.readString(key).strip();
        assertThat(as(key, "grant list").text()).contains("ana read reports");
        as(key, "grant add ana admin reports").assertFailed(ExitCode.REFUSED, "forbidden");
        as(key, "cluster status").assertFailed(ExitCode.REFUSED, "monitor on *");
        String id = as(key, "key list").text().lines().toList().get(1).split(" ", -1)[0];

        as(operator, "key revoke " + id).text();

        as(key, "table list").assertFailed(ExitCode.REFUSED, "revoked");
        as(key, "pin take mine").assertFailed(ExitCode.REFUSED, "revoked");
        as(operator, "node snapshot " + url).text();
        try (Stream<Path> files = Files.walk(dir.resolve("data"))) {
            for (Path file : Stream.concat(files.filter(Files::isRegularFile), Stream.of(dir.resolve("node.log")))
                    .toList()) {
                assertThat(new String(Files.readAllBytes(file), UTF_8)).doesNotContain(secret);
            }
        }
    }

    @Test
    void onlyAPrincipalThatMayEditChangesRowsOutsideTheRowStore() throws IOException {
        Path definition = Files.writeString(dir.resolve("edited.yaml"), """
                table: edited.loads
                columns: [{name: id, type: long, key: true}]
                sources: [{name: rows, kind: rows, lanes: 1, location: rows}, {name: files, kind: files, location: files}]
                """);
        as(operator, "table create -f", definition, "--store-dir", dir.resolve("edited"))
                .text();
        Path writer = key("loader", "write", "edited");
        Path editor = key("eraser", "edit", "edited");
        as(editor, "sql", "INSERT INTO edited.loads VALUES (1), (2), (3)").text();

        as(writer, "sql", "DELETE FROM edited.loads").assertFailed(ExitCode.REFUSED, "edit on edited.loads");
        as(writer, "correct edited.loads --key id=1 --delete").assertFailed(ExitCode.REFUSED, "privilege edit");
        as(editor, "correct edited.loads --key id=2 --delete").text();

        assertThat(as(writer, "sql --csv", "SELECT sum(id) FROM edited.loads")
                        .text()
                        .lines())
                .endsWith("4");
    }

    @Test
    void aRestoreRevivesKeysOnlyIfItIsToldTo() throws IOException {
        key("leaver", "read", "reports");
        Path backup = dir.resolve("backup");
        as(operator, "backup create", backup).text();

        Run.of("backup restore", backup, "--config", configOf("unsaid")).assertFailed(ExitCode.USAGE, "--keys drop");

        Run.of("cluster up --nodes 1 --restore", backup, "--dir", dir.resolve("unsaid"))
                .assertFailed(ExitCode.USAGE, "--keys drop");
        Run.of("cluster up --nodes 1 --keys keep --restore", backup, "--dir", dir.resolve("unsaid"))
                .assertFailed(ExitCode.USAGE, "--grants drop");
        assertThat(Run.of("backup show", backup).text()).contains("read on reports to leaver");

        assertThat(dir.resolve("unsaid")).doesNotExist();
        AccessList withoutGrants = restoredAccess(backup, "keep", "drop");
        assertThat(withoutGrants.grants()).isEmpty();
        assertThat(withoutGrants.keys()).anyMatch(key -> key.principal().equals("leaver"));
        AccessList dropped = restoredAccess(backup, "drop", "keep");
        assertThat(dropped.keys()).isEmpty();
        assertThat(dropped.grants()).anyMatch(grant -> grant.to().equals("leaver"));
    }

    @Test
    void aClientSendsNothingToANodeThatItCannotVerify() throws IOException {
        Run.of("clock --timeout 3s --catalog " + url + " --credential-file", operator)
                .assertFailed(ExitCode.UNAVAILABLE, "TLS failed");
        Run.of(
                        "clock --timeout 3s --catalog " + url.replace(Port.HOST, "localhost") + " --credential-file",
                        operator,
                        "--ca-file",
                        dir.resolve("secrets/ca.pem"))
                .assertFailed(ExitCode.UNAVAILABLE, "TLS failed");
    }

    @Test
    void hostileTextGoesThroughEveryStoreAndSqlAsMereText() throws IOException {
        Path home = Files.createDirectories(dir.resolve("stores"));
        Path stores = home.resolve(HOSTILE);
        Map<String, String> mapping = Map.of("select", "id " + HOSTILE, "from", "status " + HOSTILE);
        // These are the worst fields that the catalog allows a row store. Its SQL is invalid unless it quotes them.
        Map<String, String> keywords = Map.of("select", "where", "from", "table");
        CreateTable table = new CreateTable(
                TableName.parse("drop.table"),
                List.of(
                        new ColumnSpec("select", ColumnType.parse("long"), true),
                        new ColumnSpec("from", ColumnType.parse("string"), false)),
                List.of(
                        new SourceSpec("log", SourceKind.LOG, stores + "/log", 2, LaneVector.EMPTY, null, 0, mapping),
                        new SourceSpec(
                                "rows", SourceKind.ROWS, stores + "/rows", 2, LaneVector.EMPTY, null, 0, keywords),
                        SourceSpec.files("files", stores + "/files")));
        Path definition = Files.write(dir.resolve("create.json"), Json.write(Commit.of(HOSTILE, table)));
        Path worker = key("mover", "write", "drop.table");
        Path analyst = key("analyst", "read", "drop");
        as(worker, "commit -f", definition).assertFailed(ExitCode.REFUSED, "alter on drop.table");
        Path editor = key("editor", "alter", "drop");
        // A row store's field is the name of an SQL column, so hostile text never gets as far as the store.
        CreateTable hostileColumns = new CreateTable(
                table.table(),
                table.columns(),
                List.of(new SourceSpec(
                        "rows", SourceKind.ROWS, stores + "/rows", 2, LaneVector.EMPTY, null, 0, mapping)));
        as(
                        editor,
                        "commit -f",
                        Files.write(dir.resolve("columns.json"), Json.write(Commit.of(HOSTILE, hostileColumns))))
                .assertFailed(ExitCode.REFUSED, "bad_mapping");
        as(editor, "commit -f", definition).text();

        Path row = Files.write(dir.resolve("row.jsonl"), Json.write(Map.of("select", 1, "from", HOSTILE)));
        as(analyst, "ingest drop.table --source rows", row).assertFailed(ExitCode.REFUSED, "write on drop.table");
        for (String step : List.of(
                "ingest drop.table " + row,
                "mover drop.table --once --locations * --from log --to rows --leave 0s",
                "mover drop.table --once --locations * --from rows --to files --leave 0s",
                "folder drop.table --once --locations *",
                "collector drop.table --once --locations *")) {
            as(worker, step).text();
            Run query = as(
                    analyst,
                    "sql --csv",
                    "SELECT count(*) FROM \"drop\".\"table\" WHERE \"from\" = '" + HOSTILE.replace("'", "''") + "'");
            assertThat(query.text().lines()).as("after %s", step).endsWith("1");
        }

        assertThat(home.toFile().list()).containsExactly(HOSTILE);
        assertThat(as(analyst, "table history drop.table").text()).contains("editor: " + HOSTILE, "mover: ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"..", "../x", "a/b", "a\"b", "a'b", "a b", "a;b", "a%2Fb", "a\\b", "<b>"})
    void aHostileNameIsNoNameAtAll(String name) throws IOException {
        String template = """
                {"author": "a", "changes": [{"type": "create_table", "table": "NAMESPACE.TABLE",
                 "columns": [{"name": "COLUMN", "type": "long"}], "sources": [{"name": "SOURCE", "kind": "files", "location": "/f"}]}]}""";
        String quoted = new String(Json.write(name), UTF_8);
        for (String place : List.of("NAMESPACE", "TABLE", "COLUMN", "SOURCE")) {
            Path commit = Files.writeString(
                    dir.resolve("hostile.json"), template.replace(place, quoted.substring(1, quoted.length() - 1)));
            as(operator, "commit -f", commit).assertFailed(ExitCode.USAGE, "letters, digits and underscores");
        }
        as(operator, "grant add ana read", name).assertFailed(ExitCode.USAGE, "letters, digits and underscores");
        Run.of("security certify --cluster cli-test --dir", dir.resolve("secrets"), name + "@a:1:2")
                .assertFailed(ExitCode.USAGE, "expected a member");
    }

    private static Path configOf(String cluster) throws IOException {
        return Files.writeString(
                dir.resolve(cluster + ".yaml"),
                "cluster: %s\nmember: n1@localhost:1:2\ndata_dir: %s".formatted(cluster, dir.resolve(cluster)));
    }

    /** The keys and grants with which a restored node would start. */
    private static AccessList restoredAccess(Path backup, String keys, String grants) throws IOException {
        long version = Run.of(
                        "backup restore --json --keys " + keys + " --grants " + grants,
                        backup,
                        "--config",
                        configOf(keys))
                .json()
                .get("version")
                .asLong();
        try (InputStream in = Files.newInputStream(dir.resolve(keys + "/snapshots/snapshot_" + version + "/catalog"))) {
            in.skipNBytes(2 * Long.BYTES); // The running hash, and its complement.
            Access access = CatalogSnapshot.read(in).access();
            return access.listFor(access.rightsOf(Identity.OPERATOR));
        }
    }

    private static Path key(String principal, String privilege, String scope) throws IOException {
        as(operator, "grant add", principal, privilege, scope).text();
        return Files.writeString(
                dir.resolve(principal + ".secret"),
                as(operator, "key create", principal).text());
    }

    private static Run as(Path credential, String line, Object... more) {
        return Run.of(
                "--catalog %s --ca-file %s --credential-file %s %s"
                        .formatted(url, dir.resolve("secrets/ca.pem"), credential, line),
                more);
    }
}
