package io.fedcat.data.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipalLookupService;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
@SuppressWarnings("NullAway.Init") // Each test begins by filling the fields.
class KeepersTest {
    private Path top;
    private Path ofEve;
    private Path file;

    @BeforeEach
    void makeAStore(@TempDir Path dir) throws IOException {
        top = Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxr-xr-x"));
        ofEve = top.resolve("eve");
        file = Files.writeString(Files.createDirectories(ofEve.resolve("rows")).resolve("file"), "e");
        Disk.followNoLinksBelow(top);
    }

    @Test
    void aDirectoryThatAllMayChangeIsRefusedUnlessItIsAnInbox() throws IOException {
        assertThat(firstByte()).isEqualTo('e');
        Files.setPosixFilePermissions(ofEve, PosixFilePermissions.fromString("rwxrwxrwx"));

        assertThatThrownBy(this::firstByte).hasMessageContaining("every user");

        Disk.shareWithTenantsBelow(top);
        assertThat(firstByte()).isEqualTo('e');
    }

    @Test
    void anotherUsersDirectoryIsRefusedUnlessItIsListed() throws IOException {
        Files.setOwner(ofEve, users().lookupPrincipalByName("4321"));
        Files.setOwner(file.getParent(), users().lookupPrincipalByName("4321"));

        Files.setPosixFilePermissions(top, PosixFilePermissions.fromString("rwx------"));
        assertThat(firstByte()).isEqualTo('e');

        Files.setPosixFilePermissions(top, PosixFilePermissions.fromString("rwxr-xr-x"));
        assertThatThrownBy(this::firstByte).hasMessageContaining("its owner 4321");

        Disk.followNoLinksBelow(ofEve);
        assertThat(firstByte()).isEqualTo('e');
    }

    @Test
    void onlyTheOwnersOwnGroupMayChangeIt() throws IOException {
        UserPrincipalLookupService users = users();
        Files.setPosixFilePermissions(ofEve, PosixFilePermissions.fromString("rwxrwxr-x"));
        assertThat(firstByte()).isEqualTo('e');

        Files.getFileAttributeView(ofEve, PosixFileAttributeView.class)
                .setGroup(users.lookupPrincipalByGroupName("4321"));

        assertThatThrownBy(this::firstByte).hasMessageContaining("the group 4321");
    }

    @Test
    void aRightIsNoneBelowADirectoryThatOnlyItsOwnerMayEnter() throws IOException {
        Files.setPosixFilePermissions(ofEve, PosixFilePermissions.fromString("rwxrwxrwx"));
        Files.setPosixFilePermissions(top, PosixFilePermissions.fromString("rwx------"));
        assertThat(firstByte()).isEqualTo('e');

        Files.setPosixFilePermissions(top, PosixFilePermissions.fromString("rwx--x---"));
        assertThatThrownBy(this::firstByte).hasMessageContaining("every user");
    }

    @ParameterizedTest
    @CsvSource({"rwxr-xr-x, rwxr-xr-x", "rwxrwxr-x, rwxrwxr-x", "rwxrwxrwx, rwxrwxr-x"})
    void noUmaskOpensANewDirectoryToMoreWritersThanItsParent(String ofTop, String expected) throws Exception {
        Files.setPosixFilePermissions(top, PosixFilePermissions.fromString(ofTop));
        Path made = top.resolve("ana/rows");

        Process maker = new ProcessBuilder(
                        "sh",
                        "-c",
                        "umask 0 && exec \"$@\"",
                        "sh",
                        System.getProperty("java.home") + "/bin/java",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Maker.class.getName(),
                        top.toString(),
                        made.toString())
                .redirectErrorStream(true)
                .start();

        String said = new String(maker.getInputStream().readAllBytes(), UTF_8);
        assertThat(maker.waitFor()).as(said).isZero();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(made)))
                .isEqualTo(expected);
    }

    /** A JVM cannot change its own umask. */
    static final class Maker {
        private Maker() {}

        public static void main(String[] paths) throws IOException {
            Disk.followNoLinksBelow(Path.of(paths[0]));
            Disk.createWithoutSync(Path.of(paths[1]));
        }
    }

    private UserPrincipalLookupService users() {
        assumeTrue(System.getProperty("user.name").equals("root"), "only root can give a directory away");
        return top.getFileSystem().getUserPrincipalLookupService();
    }

    private char firstByte() throws IOException {
        try (InputStream in = DiskFiles.newInputStream(file)) {
            return (char) in.read();
        }
    }
}
