package io.fedcat.engines.trino.read;

import static java.util.stream.Collectors.toMap;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.engines.trino.handles.ColumnRef;
import io.fedcat.engines.trino.handles.ScanHandle;
import io.fedcat.engines.trino.handles.SplitHandle;
import io.fedcat.engines.trino.handles.TrinoTypes;
import io.fedcat.model.schema.Column;
import io.fedcat.stores.Conversion;
import io.trino.parquet.ParquetReaderOptions;
import io.trino.parquet.ParquetTypeUtils;
import io.trino.parquet.metadata.ParquetMetadata;
import io.trino.parquet.predicate.PredicateUtils;
import io.trino.parquet.predicate.TupleDomainParquetPredicate;
import io.trino.parquet.reader.MetadataReader;
import io.trino.parquet.reader.RowGroupInfo;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.Type;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.io.PrimitiveColumnIO;
import org.apache.parquet.schema.MessageType;
import org.joda.time.DateTimeZone;

/**
 * A file's footer, and which of its fields holds which column. They are matched by id, since a name may have passed to
 * another column since the file was written.
 *
 * @param fields of those of the scan's columns that the file has, in the scan's order
 * @param conversions of those whose decoded values need one
 */
record Footer(ParquetMetadata whole, Map<Column, PrimitiveColumnIO> fields, Map<Column, Conversion> conversions) {
    static Footer read(ParquetBytes file, TableScan scan, ParquetReaderOptions options) throws IOException {
        ParquetMetadata whole = MetadataReader.readFooter(file, options, Optional.empty(), Optional.empty());
        Split.OfFile split = file.split();
        long rows = whole.getParquetMetadata().getNum_rows();
        if (rows != split.mostRows()) {
            throw new MissingDataException("expected %d rows in %s; found %d".formatted(split.mostRows(), split, rows));
        }
        MessageType schema = whole.getFileMetaData().getSchema();
        Map<Integer, PrimitiveColumnIO> byId = ParquetTypeUtils.getColumns(schema, schema).stream()
                .filter(field -> field.getType().getId() != null)
                .collect(toMap(field -> field.getType().getId().intValue(), field -> field));
        Map<Column, PrimitiveColumnIO> fields = new LinkedHashMap<>();
        Map<Column, Conversion> conversions = new HashMap<>();
        for (Column column : scan.columns()) {
            int id = scan.fieldId(split, column);
            Optional.ofNullable(byId.get(id)).ifPresent(field -> fields.put(column, field));
            Optional.ofNullable(file.conversions().get(id))
                    .ifPresent(conversion -> conversions.put(column, conversion));
        }
        return new Footer(whole, fields, conversions);
    }

    /** Each with the type that its column has now, to which the decoder widens it. */
    List<io.trino.parquet.Column> decoded() {
        return fields.entrySet().stream()
                .map(field -> new io.trino.parquet.Column(
                        field.getValue().getName(),
                        ParquetTypeUtils.constructField(decodedAs(field.getKey()), field.getValue())
                                .orElseThrow()))
                .toList();
    }

    private Type decodedAs(Column column) {
        Conversion conversion = conversions.get(column);
        return conversion == null ? TrinoTypes.of(column.type()) : ConvertedBlocks.decodedAs(conversion);
    }

    /** Those of the slice's row groups that statistics and dictionaries cannot rule out. */
    List<RowGroupInfo> rowGroups(
            ParquetBytes file, SplitHandle slice, TupleDomain<ColumnHandle> wanted, ParquetReaderOptions options)
            throws IOException {
        Map<ColumnHandle, ColumnDescriptor> stored = new HashMap<>();
        fields.forEach((column, field) -> stored.put(ColumnRef.of(column), field.getColumnDescriptor()));
        Set<ColumnHandle> comparable = new HashSet<>(stored.keySet());
        conversions.keySet().forEach(column -> comparable.remove(ColumnRef.of(column)));
        TupleDomain<ColumnDescriptor> known =
                wanted.filter((column, domain) -> comparable.contains(column)).transformKeys(stored::get);
        return PredicateUtils.getFilteredRowGroups(
                slice.from(),
                slice.to() - slice.from(),
                file,
                whole,
                List.of(known),
                List.of(new TupleDomainParquetPredicate(known, List.copyOf(stored.values()), DateTimeZone.UTC)),
                stored.values().stream().collect(toMap(field -> List.of(field.getPath()), field -> field)),
                DateTimeZone.UTC,
                ScanHandle.MAX_RANGES,
                options);
    }
}
