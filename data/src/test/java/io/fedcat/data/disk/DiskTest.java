package io.fedcat.data.disk;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTest {
    @Test
    void networkFileSystemsAreRefused(@TempDir Path directory) {
        for (String type : List.of("nfs", "nfs4", "cifs", "fuse.sshfs")) {
            assertThatThrownBy(() -> Disk.requireLocal(directory, type)).hasMessageContaining("found " + type);
        }
        List.of("ext4", "xfs", "overlay", "tmpfs", "apfs").forEach(type -> Disk.requireLocal(directory, type));
        Disk.requireLocal(directory.resolve("not/created/yet"));
    }
}
