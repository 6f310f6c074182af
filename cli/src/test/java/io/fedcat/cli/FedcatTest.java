package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.local.net.Port;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the command does without a catalog. */
class FedcatTest {
    private static final Pattern LISTED = Pattern.compile("(?m)^  ([a-z][a-z-]*) ");

    @Test
    void everyCommandHasHelp() {
        assertThat(commandsUnder("")).contains("cut", "cluster start-node", "schema add-column");
    }

    @Test
    void theCommandNamesItsRelease() {
        assertThat(Run.of("--version").text()).startsWith("fedcat ").contains("on Java " + Runtime.version());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            tabel list                              | Did you mean: fedcat table
            table                                   | Missing required subcommand
            table list --catalog=                   | expected --catalog URL or FEDCAT_URL
            table list --catalog localhost:7400     | expected URLs such as
            table show shipment_events              | expected a table as namespace.name
            table create -f missing.yaml            | there is no file missing.yaml
            table create -f .                       | found the directory
            schema add-column a.b c varchar         | found 'varchar'
            cut a.b --version 1 --pin nightly       | mutually exclusive
            pin take nightly --ttl soon             | expected a duration
            commit -f - --id mine                   | expected a request id
            voter replace n1 n1@host:1:2            | expected a new name
            node vouch n1                           | add --yes
            """)
    void misuseIsExplained(String line, String message) {
        Run.of(line).assertFailed(ExitCode.USAGE, message);
    }

    @Test
    void aMisspeltKeyIsPointedOut(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(
                dir.resolve("table.yaml"), "{table: a.b, columns: [{name: c, type: int, kye: true}]}");

        Run.of("table create -f", file).assertFailed(ExitCode.USAGE, "table.yaml: at $.columns[0].kye");
    }

    @Test
    void theCatalogMayBeNamedBeforeBetweenOrAfterTheSubcommands() {
        try (Port unused = Port.reserveAny()) {
            String url = "http://127.0.0.1:" + unused.number();
            for (String line : List.of(
                    "--catalog URL cluster status", "cluster --catalog URL status", "cluster status --catalog URL")) {
                Run.of(line.replace("URL", url)).assertFailed(ExitCode.UNAVAILABLE, url);
            }
        }
    }

    /** Follows the help down to the commands that have no subcommands. */
    private static List<String> commandsUnder(String command) {
        Run help = Run.of(command + " --help");
        assertThat(help.text()).startsWith(("Usage: fedcat " + command).strip());
        int list = help.out().indexOf("\nCommands:");
        return list < 0
                ? List.of(command)
                : LISTED.matcher(help.out().substring(list))
                        .results()
                        .flatMap(listed -> commandsUnder((command + " " + listed.group(1)).strip()).stream())
                        .toList();
    }
}
