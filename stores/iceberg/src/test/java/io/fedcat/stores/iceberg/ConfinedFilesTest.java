package io.fedcat.stores.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.disk.Disk;
import io.fedcat.stores.iceberg.io.ConfinedFileIO;
import io.fedcat.stores.iceberg.io.LocalFileIO;
import io.fedcat.stores.location.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfinedFilesTest {
    @Test
    void noFileBehindALinkIsReadListedWrittenOrDeleted(@TempDir Path lake) throws IOException {
        Disk.followNoLinksBelow(lake);
        Path theirs = Files.writeString(
                Files.createDirectories(lake.resolve("finance")).resolve("file"), "secret");
        Path link = Files.createSymbolicLink(lake.resolve("own"), lake.resolve("finance"));
        LocalFileIO io = new LocalFileIO();

        assertThatThrownBy(() -> io.newInputFile(link + "/file").newStream()).hasMessageContaining("a link");
        assertThatThrownBy(() -> io.listPrefix(link + "/")).hasMessageContaining("a link");
        assertThatThrownBy(() -> io.newOutputFile(link + "/new").create()).hasMessageContaining("a link");
        assertThatThrownBy(() -> io.deleteFile(link + "/file")).hasMessageContaining("a link");

        assertThat(io.newInputFile(theirs.toString()).newStream()).hasContent("secret");
        assertThat(new Location(theirs.toString()).mayBeOpenedByName()).isFalse();
    }

    @Test
    void aNameWithABackslashDoesNotCountAsBelowItsSource() {
        ConfinedFileIO io = new ConfinedFileIO(new LocalFileIO(), "/lake/own", path -> false);

        assertThat(io.newInputFile("/lake/own/day=1%2F2/file").location()).isNotEmpty();
        assertThatThrownBy(() -> io.newInputFile("/lake/own/x[\\..\\..\\finance\\file"))
                .hasMessageContaining("outside");
    }
}
