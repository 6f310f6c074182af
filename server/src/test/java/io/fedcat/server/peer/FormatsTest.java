package io.fedcat.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import io.fedcat.server.state.Entries;
import io.fedcat.server.storage.DataDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a later release may write is refused, not misread. The catalog's own tests do this for snapshots and backups. */
class FormatsTest {
    @Test
    void aDataDirectory(@TempDir Path directory) throws IOException {
        String json =
                "{\"cluster\": \"c\", \"member\": \"n1@localhost:1:2\", \"data_dir\": \"%s\"}".formatted(directory);
        NodeConfig config = Json.read(json.getBytes(UTF_8), NodeConfig.class);
        DataDirectory.found(config);
        Path identity = directory.resolve("identity.json");
        Files.writeString(identity, Files.readString(identity).replaceAll("\"format\":\\d+", "\"format\":99"));

        assertThatThrownBy(() -> DataDirectory.open(config)).hasMessageContainingAll("found 99", "release");
    }

    @Test
    void aLogEntry() {
        ByteBuffer entry = ByteBuffer.wrap(new ByteWriter().number(99).toArray());

        assertThatThrownBy(() -> Entries.decode(entry)).hasMessageContainingAll("found 99", "Upgrade");
    }

    @Test
    void theGreetingOfAPeerThatCannotCorroborateALeader() {
        byte[] greeting = new ByteWriter().text("fedcat-peer-3").toArray();

        assertThatThrownBy(() -> Hello.decode(greeting)).hasMessageContaining("found 'fedcat-peer-3'");
    }

    @Test
    void aPeersGreeting() {
        byte[] greeting = new ByteWriter().text("fedcat-peer-99").toArray();

        assertThatThrownBy(() -> Hello.decode(greeting)).hasMessageContaining("found 'fedcat-peer-99'");
    }
}
