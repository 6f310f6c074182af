package io.fedcat.workers.input;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.RowSource;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.stores.ParquetFiles;
import io.fedcat.workers.edit.TypedValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A Parquet file's rows as {@link ParquetFiles#read} gives them, but through a load's decoders, and so in their columns' types. */
final class FittedGroups {
    private FittedGroups() {}

    static Stream<Map<String, Object>> rowsOf(ParquetFiles.Groups file, Schema schema) {
        List<String> names = file.names().stream()
                .filter(name -> !ParquetFiles.PROVENANCE.contains(name))
                .toList();
        List<ColumnType> types =
                names.stream().map(name -> schema.column(name).type()).toList();
        int[] places = file.names().stream().mapToInt(names::indexOf).toArray();
        BatchReader batches =
                BatchReader.concat(IntStream.range(0, file.all().size()).boxed().toList(), group -> {
                    try {
                        return BatchReader.of(
                                types,
                                Long.MAX_VALUE,
                                fillerOf(file.read(
                                        group, places, types, (value, type) -> new TypedValue(value).fit(type))));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                });
        return Stream.generate(batches::next)
                .takeWhile(Objects::nonNull)
                .flatMap(batch -> IntStream.range(0, batch.size()).mapToObj(row -> valuesOf(batch, row, names)))
                .onClose(batches::close);
    }

    private static Map<String, Object> valuesOf(Batch batch, int row, List<String> names) {
        Map<String, Object> values = new HashMap<>();
        for (int i = 0; i < names.size(); i++) {
            Object value = batch.columns().get(i).get(row);
            if (value != null) {
                values.put(names.get(i), value);
            }
        }
        return values;
    }

    private static BatchReader.Filler fillerOf(RowSource source) {
        return new BatchReader.Filler() {
            @Override
            public boolean addNext(Batch.Builder batch) {
                try {
                    int rows = source.setNext(batch);
                    batch.endRows(rows);
                    return rows > 0;
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }

            @Override
            public void close() {
                try {
                    source.close();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        };
    }
}
