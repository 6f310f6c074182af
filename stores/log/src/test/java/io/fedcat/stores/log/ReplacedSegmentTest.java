package io.fedcat.stores.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacedSegmentTest {
    @Test
    void anAppendThatMeetsACopyOfItsSegmentIsNotRepeated(@TempDir Path dir) throws IOException {
        Path directory = dir.resolve("lane");
        Lane lane = new Lane(directory, 1 << 20);
        lane.append(List.of(new byte[1]), () -> {});
        Path segment = Segment.pathOf(directory, 0);
        Path copy = Files.copy(segment, dir.resolve("copy"));

        Throwable failure = catchThrowable(() -> lane.append(List.of(new byte[2]), () -> {
            try {
                if (Files.exists(copy)) {
                    Files.move(copy, segment, StandardCopyOption.REPLACE_EXISTING);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }));

        assertThat(lane.end()).isEqualTo(2);
        assertThat(failure).hasMessageContaining("was replaced");
    }
}
