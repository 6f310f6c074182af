package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.local.Exits;
import io.fedcat.local.Jvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** A page of docs, whose commands run in a shell in a directory. */
record Guide(String page, Path dir, Map<String, String> variables) {
    /** In place of the launcher, which would build everything again. */
    void installCommand() throws IOException {
        String java = Jvm.command(List.of("-XX:TieredStopAtLevel=1", "-Djava.io.tmpdir=" + dir), Fedcat.class).stream()
                .map(word -> "'" + word + "'")
                .collect(joining(" "));
        Path command = Files.createDirectory(dir.resolve("bin")).resolve("fedcat");
        Files.writeString(command, "#!/bin/sh\nexec " + java + " \"$@\"\n");
        assertThat(command.toFile().setExecutable(true)).isTrue();
    }

    String run(String script) throws IOException {
        ProcessBuilder shell = new ProcessBuilder("bash", "-euc", script)
                .directory(dir.toFile())
                .redirectErrorStream(true);
        shell.environment().putAll(variables);
        Process process = shell.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(Exits.await(process)).as(output).isZero();
        return output.replace("\r", "");
    }

    List<String> blocks(String language) throws IOException {
        return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Path.of("..", "docs", page)))
                .results()
                .map(block -> block.group(1))
                .toList();
    }
}
