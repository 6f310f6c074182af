package io.fedcat.engines.flight.walls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("NullAway.Init") // Each test begins by filling the fields.
class WallsTest {
    private Path home;
    private Path secret;
    private Path stores;

    @BeforeEach
    void makeAHome(@TempDir Path dir) throws Exception {
        assumeTrue(
                new Walls(List.of(), List.of(), Optional.empty()).obstacle().isEmpty(),
                "this system forbids namespaces");
        home = Files.createDirectory(dir.resolve("a home's $(name)"));
        secret = Files.writeString(home.resolve("stores.json"), "password");
        stores = Files.createDirectory(home.resolve("stores"));
        Files.writeString(home.resolve("-trust store"), "public");
        Files.createSymbolicLink(home.resolve("link"), secret);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noWayLeadsToASecret(boolean mayWriteAnywhere) throws Exception {
        Walls walls = new Walls(
                List.of(secret), List.of(), mayWriteAnywhere ? Optional.empty() : Optional.of(List.of(stores)));

        String seen = finish(start(walls, """
                cat "$1/stores.json" "$1/link" "$1/-trust store" stores.json "/proc/$PPID/root$1/stores.json" /proc/$PPID/environ
                umount "$1/stores.json" "$1"; cat "$1/stores.json"
                unshare --map-root-user --mount sh -c 'umount -l "$1/stores.json" "$1"; cat "$1/stores.json"' - "$1"
                echo row >"$1/stores/new"
                """));

        assertThat(seen).contains("public").doesNotContain("password").doesNotContain("PATH=");
        assertThat(stores.resolve("new")).hasContent("row");
    }

    @Test
    void aSecretThatIsReplacedStaysHiddenAndEndsTheView() throws Exception {
        Walls walls = new Walls(List.of(secret), List.of(), Optional.of(List.of(stores)));
        View view = walls.view();
        Process process = start(walls, "echo; read -r _; cat \"$1\"/*");
        assertThat(process.getInputStream().read()).isEqualTo('\n');
        assertThat(view.isCurrent()).isTrue();

        Files.move(Files.writeString(home.resolve("draft"), "new password"), secret, ATOMIC_MOVE);

        assertThat(finish(process)).contains("public").doesNotContain("password");
        assertThat(view.isCurrent()).isFalse();
    }

    @Test
    void aSecretDirectoryShowsOnlyWhatIsNeeded() throws Exception {
        Path authority =
                Files.writeString(Files.createDirectory(home.resolve("keys")).resolve("ca.pem"), "authority");
        Files.writeString(home.resolve("keys/ca.key"), "password");
        Walls walls = new Walls(
                List.of(home, secret, home.resolve("keys")), List.of(authority), Optional.of(List.of(stores)));

        String seen = finish(start(walls, "cat \"$1\"/* \"$1\"/keys/*; echo row >\"$1/stores/new\""));

        assertThat(seen).contains("authority").doesNotContain("password").doesNotContain("public");
        assertThat(stores.resolve("new")).hasContent("row");
    }

    @Test
    void nothingElseCanBeChangedOrSeemsToBe() throws Exception {
        Walls walls = new Walls(List.of(secret), List.of(), Optional.of(List.of(stores)));

        String seen = finish(start(walls, """
                for file in "$1/-trust store" "$1/new" "$1/../new"; do (echo changed >"$file") && echo written; done
                """));

        assertThat(seen).doesNotContain("written");
        assertThat(home.resolve("-trust store")).hasContent("public");
    }

    private Process start(Walls walls, String script) throws IOException {
        return new ProcessBuilder(
                        Walls.around(walls.view(), List.of("sh", "-c", script + "\necho ended", "-", home.toString())))
                .directory(home.toFile())
                .redirectErrorStream(true)
                .start();
    }

    private static String finish(Process process) throws IOException {
        process.getOutputStream().close();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(output).contains("ended");
        return output;
    }
}
