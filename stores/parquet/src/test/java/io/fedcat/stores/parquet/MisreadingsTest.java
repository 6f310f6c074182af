package io.fedcat.stores.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.schema.ScalarType;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.Files;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The values repeat, so that DuckDB gives each column a dictionary and, unless it is told not to, a Bloom filter. */
class MisreadingsTest {
    @TempDir
    Path dir;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            8::INT                                       | int           | long          | narrower
            2.5::FLOAT                                   | float         | double        | narrower
            12.5::DECIMAL(12,2)                          | decimal(12,2) | decimal(12,2) | decimals
            'f47ac10b-58cc-4372-a567-0e02b2c3d479'::UUID | uuid          | uuid          | UUIDs
            '-0.0'::DOUBLE                               | double        | double        | -0.0
            """)
    void whatAnEarlierReleaseWroteIsFoundAndIsNoLongerWritten(String value, String written, String read, String reason)
            throws SQLException, IOException {
        String query = "SELECT %s AS v FROM range(1000)".formatted(value);
        Path earlier = dir.resolve("earlier.parquet");

        run("COPY (%s) TO '%s' (FORMAT parquet, FIELD_IDS {v: 1})".formatted(query, earlier));
        Path present;
        try (Draft draft =
                new Draft(new PlainFiles(), FileField.withOrigin(fields(written)), dir + "/present.parquet")) {
            draft.addFile(new PlainFiles(), new io.fedcat.data.file.DataFile(earlier.toString(), 1000, 0, Map.of()));
            present = Path.of(draft.save().location());
        }

        assertThat(misreading(earlier, read)).get().asString().contains(reason);
        assertThat(misreading(present, read)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"8::BIGINT, long", "2.5::DOUBLE, double"})
    void aHarmlessFilterOrBoundIsLetThrough(String value, String type) throws SQLException {
        Path file = dir.resolve("theirs.parquet");

        run("COPY (SELECT %s AS v FROM range(1000)) TO '%s' (FORMAT parquet, FIELD_IDS {v: 1})".formatted(value, file));

        assertThat(misreading(file, type)).isEmpty();
    }

    private static Optional<String> misreading(Path file, String type) {
        return Misreadings.in(Files.localInput(file.toFile()), fields(type), true);
    }

    private static List<FileField> fields(String type) {
        return List.of(new FileField(1, "v", ScalarType.parse(type)));
    }

    private static void run(String statement) throws SQLException {
        try (Connection database = Sql.connect();
                Statement sql = database.createStatement()) {
            sql.execute(statement);
        }
    }
}
