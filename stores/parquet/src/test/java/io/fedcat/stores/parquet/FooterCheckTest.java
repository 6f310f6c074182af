package io.fedcat.stores.parquet;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.schema.ColumnType;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Files;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.io.InputFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FooterCheckTest {
    @Test
    void aFileWhoseFieldTheMappingHasGivenAwayIsNotCalledDamaged(@TempDir Path dir) throws SQLException {
        InputFile file = Files.localInput(dir.resolve("added.parquet").toFile());
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = duckDb.createStatement()) {
            sql.execute("COPY (SELECT 7 a) TO '%s'".formatted(file.location()));
        }
        DataFile listed = DataFiles.builder(PartitionSpec.unpartitioned())
                .withInputFile(file)
                .withMetrics(new Metrics(1L, null, Map.of(1, 1L), Map.of(1, 0L), null))
                .build();
        List<FileField> fields = List.of(
                new FileField(1, "renamed", ColumnType.parse("int")), new FileField(2, "a", ColumnType.parse("int")));

        FooterCheck.compare(new AttachedFile(file, Map.of("a", 1), fields), listed, fields);
        assertThatThrownBy(() -> FooterCheck.compare(new AttachedFile(file, Map.of("a", 2), fields), listed, fields))
                .isInstanceOf(MisfitFileException.class)
                .hasMessageContaining("name mapping");
    }
}
