package io.fedcat.stores.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Row;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.Fixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("NullAway.Init") // JUnit fills the field.
class SqliteContractTest extends SqlStoreContract {
    @TempDir
    Path directory;

    /** SQLite's addresses give a meaning to each of these characters. */
    @Override
    protected String location() {
        return directory.resolve("100% rows?a=b#c").toString();
    }

    @Override
    String textOfLength(int length) {
        return "hex(zeroblob(%s))".formatted(length / 2);
    }

    @Override
    void tamper(String statement) throws SQLException, IOException {
        try (Connection connection =
                        DriverManager.getConnection("jdbc:sqlite:" + database().toUri());
                Statement sql = connection.createStatement()) {
            sql.execute(statement);
        }
    }

    /** One bit is flipped in each byte that is not zero, which spares the empty part of each page. */
    @Test
    void noFlippedBitGivesOtherRows(@TempDir Path copies) throws SQLException, IOException {
        List<Row> expected = fill();
        tamper("PRAGMA wal_checkpoint(TRUNCATE)");
        byte[] sound = Files.readAllBytes(database());
        Path copy = copies.resolve(Path.of(location()).relativize(database()));
        Files.createDirectories(copy.getParent());
        Fixture copied = Fixture.of(SourceKind.ROWS, copies.toString());

        int failed = 0;
        for (int i = 0; i < sound.length; i++) {
            if (sound[i] == 0) {
                continue;
            }
            byte[] flipped = sound.clone();
            flipped[i] ^= (byte) (1 << (i % Byte.SIZE));
            Files.write(copy, flipped);
            try (Stores stores = new Stores()) {
                assertThat(stores.rows(copied.table(), copied.source())
                                .read(SHOWN, copied.all())
                                .toList())
                        .as("with a bit flipped in byte %d", i)
                        .isEqualTo(expected);
            } catch (StoreException noticed) {
                failed++;
            }
        }
        assertThat(failed).isPositive();
    }

    private Path database() throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(file -> file.endsWith("lane-0/1.db"))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
