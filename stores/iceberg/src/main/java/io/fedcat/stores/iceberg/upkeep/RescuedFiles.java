package io.fedcat.stores.iceberg.upkeep;

import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.stores.RescuedRows;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.ReadBack;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.ParquetWriter;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** Rescued rows lie in {@code rescued/tTOKEN-RANDOM.parquet}, where no collector looks. */
public record RescuedFiles(SupportsPrefixOperations io, Layout layout) implements RescuedRows {
    @Override
    public void add(long token, Projection columns, BatchReader rows) {
        List<String> begun = new ArrayList<>();
        try {
            new ParquetWriter(io, FileField.of(columns), () -> {
                        begun.add(layout.newRescuedFile(token));
                        return begun.get(begun.size() - 1);
                    })
                    .write(rows)
                    .forEach(file -> new ReadBack(io, layout).dataFile(file, columns));
        } catch (RuntimeException e) {
            // An export would call half a file unreadable.
            begun.forEach(io::deleteFile);
            throw e;
        }
    }

    List<String> paths() {
        return new DataFileCensus(io, layout)
                .namesIn(layout.rescued()).stream()
                        .map(name -> layout.rescued() + name)
                        .sorted()
                        .toList();
    }
}
