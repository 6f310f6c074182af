package io.fedcat.engines.duckdb;

import static io.fedcat.engines.duckdb.TestCatalog.row;
import static io.fedcat.engines.duckdb.TestTable.FILES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.MissingDataException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One bit of one value of {@code noise} is flipped. */
@Timeout(120)
class DamagedFilesIT {
    @RegisterExtension
    static final TestCatalog CATALOG = new TestCatalog();

    private static final int ROWS_PER_FILE = 5000;

    /** Random numbers do not compress, so they lie in the file as they are. */
    @BeforeAll
    static void fill() throws IOException {
        TestTable table = CATALOG.create("t.events", "noise long");
        long[] noise = new Random(1).longs(2 * ROWS_PER_FILE).toArray();
        table.put(FILES, 0, ROWS_PER_FILE, id -> Map.of("noise", noise[(int) id]));
        table.put(FILES, ROWS_PER_FILE, noise.length, id -> Map.of("noise", noise[(int) id]));

        Path second = table.files().get(1);
        byte[] bytes = Files.readAllBytes(second);
        byte[] value = ByteBuffer.allocate(Long.BYTES)
                .putLong(Long.reverseBytes(noise[ROWS_PER_FILE + 7]))
                .array();
        bytes[new String(bytes, ISO_8859_1).indexOf(new String(value, ISO_8859_1))] ^= 1;
        Files.write(second, bytes);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(noise) FROM t.events",
                "FROM t.events",
                "SELECT count(*) FROM t.events WHERE noise > 0",
                "SELECT count(*) FROM t.events WHERE noise % 2 = 0",
                "SELECT id FROM t.events ORDER BY noise LIMIT 1",
                "SELECT noise FROM t.events LIMIT 20000",
                "SELECT max(events) FROM t.events",
                "SELECT count(*) FROM (SELECT DISTINCT * FROM t.events)",
                "SELECT count(*) FROM t.events a JOIN t.events b ON a.id = b.noise",
                "WITH kept AS MATERIALIZED (FROM t.events) SELECT max(id) FROM kept UNION SELECT max(noise) FROM kept",
                "SUMMARIZE t.events"
            })
    void aQueryThatReadsItFails(String query) {
        assertThatThrownBy(() -> CATALOG.query(query))
                .isInstanceOf(MissingDataException.class)
                .hasMessageContaining("damaged");
    }

    @Test
    void damageIsFoundInEveryStretchOfALargeFile() throws IOException {
        TestTable table = CATALOG.create("t.large", "a string", "b string", "c string");
        Random random = new Random(1);
        Supplier<String> noise = () -> {
            byte[] bytes = new byte[20_000];
            random.nextBytes(bytes);
            return Base64.getEncoder().encodeToString(bytes);
        };
        table.put(TestTable.FILES, 0, 450, id -> Map.of("a", noise.get(), "b", noise.get(), "c", noise.get()));
        Path file = table.files().get(0);
        byte[] sound = Files.readAllBytes(file);

        for (int sixth = 1; sixth < 6; sixth += 2) {
            byte[] damaged = sound.clone();
            damaged[sound.length / 6 * sixth] ^= 1;
            Files.write(file, damaged);
            assertThatThrownBy(() -> CATALOG.query("SELECT max(a), max(b), max(c) FROM t.large"))
                    .hasMessageContaining("checksums");
        }
    }

    /** The damage is to the file's first bytes, which no page's checksum covers and DuckDB does not look at. */
    @Test
    void damageWhileAQueryRunsFailsIt() throws IOException {
        TestTable table = CATALOG.create("t.meanwhile");
        table.put(FILES, 0, 200_000, id -> Map.of());
        SqlEngine engine = new SqlEngine(CATALOG.stores(), new SqlOptions(1, 1024, 100));

        try (QueryResult result =
                engine.query("SELECT id, repeat(id::VARCHAR, 50) FROM t.meanwhile", CATALOG.newest())) {
            result.next();
            try (RandomAccessFile file =
                    new RandomAccessFile(table.files().get(0).toFile(), "rw")) {
                file.write('Q');
            }

            assertThatThrownBy(result::toList).hasMessageContaining("damaged");
        }
    }

    /** A file that is not listed to DuckDB is decoded from bytes that were checked in the heap, a row group at a time. */
    @Test
    void damageWhileAQueryReadsAFileAsRowsFailsItToo() throws IOException {
        TestTable table = CATALOG.create("t.asrows");
        table.put(FILES, 0, 400_000, id -> Map.of());
        SqlEngine engine = new SqlEngine(CATALOG.stores(), new SqlOptions(1, 1024, 0));

        try (QueryResult result = engine.query("SELECT id, repeat(id::VARCHAR, 50) FROM t.asrows", CATALOG.newest())) {
            result.next();
            for (Path path : table.files()) {
                byte[] bytes = Files.readAllBytes(path);
                int unread = endOfTheLastIds(bytes);
                try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                    file.seek(unread);
                    file.write(bytes[unread] ^ 1);
                }
            }

            assertThatThrownBy(result::toList).hasMessageContaining("damaged");
        }
    }

    private static int endOfTheLastIds(byte[] file) throws IOException {
        int footer = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - 8);
        List<RowGroup> groups = Util.readFileMetaData(new ByteArrayInputStream(file, file.length - 8 - footer, footer))
                .getRow_groups();
        ColumnMetaData ids = groups.get(groups.size() - 1).getColumns().get(0).getMeta_data();
        return Math.toIntExact(ids.getData_page_offset() + ids.getTotal_compressed_size() - 1);
    }

    @Test
    void otherColumnsAndOtherFilesCanStillBeRead() {
        assertThat(CATALOG.query("SELECT count(*), max(id) FROM (FROM t.events)"))
                .containsExactly(row(10_000L, 9999L));
        assertThat(CATALOG.query("SELECT count(noise) FROM t.events WHERE id < 5000"))
                .containsExactly(row(5000L));
        assertThat(CATALOG.query("DESCRIBE t.events")).hasSize(2);
        assertThat(CATALOG.query("EXPLAIN FROM t.events")).isNotEmpty();
    }

    @Test
    void aQueryThatStopsEarlyDoesNotWaitForEveryFileToBeChecked() {
        assertThat(query(SqlOptions.forThreads(1), "FROM t.events LIMIT 3")).hasSize(3);
    }

    @Test
    void filesThatAreNotListedToDuckDbAreReadOnceAndCheckedToo() {
        SqlOptions listsOne = new SqlOptions(4, 1024, 1);

        assertThat(query(listsOne, "SELECT count(*), count(DISTINCT id) FROM t.events JOIN t.events b USING (id)"))
                .isEqualTo(List.of(row(10_000L, 10_000L)));
        assertThatThrownBy(() -> query(listsOne, "SELECT sum(noise) FROM t.events"))
                .isInstanceOf(MissingDataException.class);
    }

    private static List<?> query(SqlOptions options, String sql) {
        return new SqlEngine(CATALOG.stores(), options)
                .query(sql, CATALOG.newest())
                .toList();
    }
}
