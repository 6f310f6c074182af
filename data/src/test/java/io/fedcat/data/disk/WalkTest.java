package io.fedcat.data.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class WalkTest {
    @Test
    void aLinkThatTakesADirectorysPlaceInMidWalkIsNotFollowed(@TempDir Path lake) throws IOException {
        Disk.followNoLinksBelow(lake);
        Files.writeString(Files.createDirectories(lake.resolve("theirs")).resolve("file"), "a secret");
        Path own =
                Files.writeString(Files.createDirectories(lake.resolve("own")).resolve("file"), "own");

        try (Walk walk = Walk.to(own)) {
            Files.move(lake.resolve("own"), lake.resolve("aside"));
            Files.createSymbolicLink(lake.resolve("own"), lake.resolve("theirs"));

            try (FileChannel file = walk.open(StandardOpenOption.READ)) {
                assertThat(file.size()).isEqualTo("own".length());
            }
            walk.delete();
        }
        assertThat(lake.resolve("theirs/file")).exists();
    }

    @Test
    void onlyTheOperatorsLinksAreFollowed(@TempDir Path directory) throws IOException {
        Path disk = Files.createDirectories(directory.resolve("disk"));
        Path lake = Files.createSymbolicLink(directory.resolve("lake"), disk);
        Disk.followNoLinksBelow(lake);
        Disk.followNoLinksBelow(Files.createSymbolicLink(lake.resolve("tenant"), directory));

        Disk.createDirectories(lake.resolve("a/b"));
        assertThat(disk.resolve("a/b")).isDirectory();
        assertThatThrownBy(() -> Disk.createDirectories(lake.resolve("tenant/c")))
                .hasMessageContaining("a link");
        assertThatThrownBy(() -> Disk.list(lake.resolve("a/../.."))).hasMessageContaining("'..'");
    }

    @Test
    void aPipeIsRefusedAndNotWaitedFor(@TempDir Path lake) throws IOException, InterruptedException {
        Disk.followNoLinksBelow(lake);
        Path pipe = lake.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();

        assertThatThrownBy(() -> DiskFiles.read(pipe, 1)).hasMessageContaining("a pipe");
        assertThatThrownBy(() -> Disk.list(pipe.resolve("below"))).hasMessageContaining("a pipe");
    }
}
