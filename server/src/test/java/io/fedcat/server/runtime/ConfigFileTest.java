package io.fedcat.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.Json;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigFileTest {
    @Test
    void aNamedPipeStaysInForceWhenItsWriterRemovesIt(@TempDir Path dir) throws Exception {
        Path pipe = dir.resolve("config");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        byte[] content = Json.write(
                Map.of("cluster", "test", "member", new Member("a", "127.0.0.1", 1, 2), "data_dir", "unused"));
        FutureTask<ConfigFile> opening = new FutureTask<>(() -> ConfigFile.open(pipe));
        new Thread(opening).start();
        try (OutputStream writer = Files.newOutputStream(pipe)) {
            writer.write(content);
            Files.delete(pipe);
        }

        ConfigFile file = opening.get();
        assertThat(file.follow().get().cluster()).isEqualTo("test");
        assertThat(file.readAgain().cluster()).isEqualTo("test");
    }
}
