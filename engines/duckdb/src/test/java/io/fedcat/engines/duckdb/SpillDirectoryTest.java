package io.fedcat.engines.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.local.Exits;
import io.fedcat.local.Jvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillDirectoryTest {
    @Test
    void noOtherUserCanReachWhatAQuerySpills() throws IOException {
        try (Database database = Database.open(SqlOptions.forThreads(1))) {
            Path spills = Path.of(database.text("SELECT current_setting('temp_directory')"));

            assertThat(spills.getParent()).isNotEqualTo(Path.of(System.getProperty("java.io.tmpdir")));
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(spills.getParent())))
                    .isEqualTo("rwx------");
        }
    }

    @Test
    void aQueryThatBeginsWhileTheProcessExitsLeavesNoDirectory(@TempDir Path temporary) throws IOException {
        Process process = new ProcessBuilder(Jvm.command(List.of("-Djava.io.tmpdir=" + temporary), LateQuery.class))
                .redirectErrorStream(true)
                .start();

        assertThat(process.inputReader().lines()).anyMatch(line -> line.startsWith(temporary.toString()));
        assertThat(Exits.await(process)).isZero();
        assertThat(temporary).isEmptyDirectory();
    }

    static final class LateQuery {
        public static void main(String[] arguments) {
            SpillDirectory.forOneDatabase();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                SpillDirectory.delete();
                System.out.println(SpillDirectory.forOneDatabase());
            }));
        }

        private LateQuery() {}
    }
}
