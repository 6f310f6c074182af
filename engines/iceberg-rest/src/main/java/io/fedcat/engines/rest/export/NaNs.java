package io.fedcat.engines.rest.export;

import static java.util.Objects.requireNonNullElse;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.stores.parquet.CheckedFile;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.LocalCopies;
import io.fedcat.stores.parquet.Misreadings;
import io.fedcat.stores.parquet.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.parquet.format.ColumnMetaData;

/** Where a field of somebody else's file has NaN. It is the greatest number in Spark's SQL, but bounds leave it out. */
public enum NaNs {
    /** The field has none, or nothing makes a reader skip them. */
    HARMLESS,
    /** Only the manifest would make a reader skip them. */
    HIDDEN_BY_MANIFEST,
    /** A row group has both a NaN and a lesser upper bound. */
    HIDDEN_BY_FOOTER;

    /** @param listed with its bounds and counts. The field's values are read only if those and the footer leave a doubt. */
    public static NaNs in(FileIO io, InputFile input, DataFile listed, FileField field) {
        Long count = requireNonNullElse(listed.nanValueCounts(), Map.<Integer, Long>of())
                .get(field.id());
        if (count != null && count == 0) {
            return HARMLESS;
        }
        boolean boundedInManifest =
                listed.upperBounds() != null && listed.upperBounds().containsKey(field.id());
        try (CheckedFile file = CheckedFile.open(input)) {
            List<String> boundedRows = new ArrayList<>();
            long first = 0;
            for (ColumnMetaData chunk : file.footer().chunksOf(field.id())) {
                if (Misreadings.hasUpperBoundBelowNaN(chunk)) {
                    boundedRows.add(
                            "file_row_number BETWEEN %s AND %s".formatted(first, first + chunk.getNum_values() - 1));
                }
                first += chunk.getNum_values();
            }
            if (boundedRows.isEmpty()) {
                // A count alone makes Iceberg skip a file that has nothing but NaN.
                return boundedInManifest || count != null ? HIDDEN_BY_MANIFEST : HARMLESS;
            }
            return scan(io, input, field, boundedRows);
        }
    }

    private static NaNs scan(FileIO io, InputFile input, FileField field, List<String> boundedRows) {
        // Under its own name, the field could hide the rows' numbers.
        List<FileField> fields = List.of(new FileField(field.id(), "number", field.type()));
        try (LocalCopies local = new LocalCopies(io);
                Connection database = Sql.connectShared();
                Statement sql = database.createStatement();
                ResultSet result = sql.executeQuery("SELECT count(*), bool_or(%s) FROM %s WHERE isnan(number)"
                        .formatted(
                                String.join(" OR ", boundedRows),
                                Sql.readParquet(List.of(local.withOnly(input, fields)), fields)))) {
            result.next();
            if (result.getLong(1) == 0) {
                return HARMLESS;
            }
            return result.getBoolean(2) ? HIDDEN_BY_FOOTER : HIDDEN_BY_MANIFEST;
        } catch (SQLException e) {
            throw MissingDataException.unlessOutOfReach("could not read " + input.location(), e);
        }
    }
}
