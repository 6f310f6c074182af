package io.fedcat.stores.parquet;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.DuckDbText;
import io.fedcat.data.row.NumberColumn;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Values;
import io.fedcat.model.schema.ColumnType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.apache.iceberg.io.FileIO;
import org.duckdb.DuckDBChunkedResult;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBReadableVector;
import org.jspecify.annotations.Nullable;

/** Streams the rows of one Parquet file. DuckDB reads those that an {@link OwnFile} cannot. */
public final class ParquetReader implements BatchReader.Filler {
    /** How DuckDB words a want of memory, a cancellation, and a failure of the system's own calls. */
    private static final Pattern NO_FAULT_OF_THE_FILE = Pattern.compile(
            "Out of Memory Error|INTERRUPT Error|Too many open files|Permission denied|Input/output error|Stale file handle");

    /** Sets a batch's row from one of DuckDB's that is not null. */
    private interface Decoder {
        void decode(DuckDBReadableVector from, int theirs, BatchColumn into, int row);
    }

    private final DataFile file;
    private final List<FileField> fields;
    private final Decoder[] decoders;
    private final LocalCopies local;
    private final String path;
    private final DuckDBConnection database;

    private @Nullable DuckDBChunkedResult result;
    private List<DuckDBReadableVector> chunk = List.of();
    private int rowInChunk;
    private long position;
    private boolean checkedAgain;
    private boolean mayRepeatKeys;

    public static BatchReader open(FileIO io, DataFile file, Projection projection) {
        return open(io, file, FileField.of(projection));
    }

    /** @param fields the batches' columns, and then the origin's */
    public static BatchReader open(FileIO io, DataFile file, List<FileField> fields) {
        FileIO checked = SignedFileIO.of(io, file);
        return OwnFile.open(checked, file, fields)
                .map(OwnFile::rows)
                .orElseGet(() -> throughDuckDb(checked, file, fields));
    }

    static BatchReader throughDuckDb(FileIO io, DataFile file, List<FileField> fields) {
        List<ColumnType> types =
                FileField.withoutOrigin(fields).stream().map(FileField::type).toList();
        ParquetReader reader = new ParquetReader(io, file, fields, types);
        return reader.local
                .beyondDuckDb(reader.path)
                .map(footer ->
                        DecodedGroup.read(Path.of(reader.path), footer, FileField.withoutOrigin(fields), reader::close))
                .orElseGet(() -> BatchReader.of(types, file.rows(), reader));
    }

    private ParquetReader(FileIO io, DataFile file, List<FileField> fields, List<ColumnType> types) {
        this.file = file;
        this.fields = fields;
        this.decoders = types.stream().map(ParquetReader::decoderOf).toArray(Decoder[]::new);
        this.local = new LocalCopies(io);
        try {
            this.path = local.withFields(file.path(), fields);
            this.database = Sql.connectStreaming();
        } catch (StoreException e) {
            local.close();
            throw e;
        } catch (SQLException e) {
            local.close();
            throw new StoreException("could not start DuckDB", e);
        }
    }

    @Override
    public boolean addNext(Batch.Builder batch) {
        if (position == file.rows()) {
            checkAgain();
            return false;
        }
        while (chunk.isEmpty() || rowInChunk == chunk.get(0).rowCount()) {
            chunk = nextChunk();
            rowInChunk = 0;
        }
        for (int i = 0; i < decoders.length; i++) {
            DuckDBReadableVector vector = chunk.get(i);
            if (vector.isNull(rowInChunk)) {
                batch.column(i).setNull(batch.row());
            } else {
                decoders[i].decode(vector, rowInChunk, batch.column(i), batch.row());
            }
        }
        Origin origin = origin(rowInChunk);
        batch.endRow(origin.source(), origin.lane(), origin.position(), position);
        rowInChunk++;
        position++;
        return true;
    }

    /** DuckDB reads the file unchecked, and perhaps long after it was opened. One that has been deleted since cannot be checked. */
    private void checkAgain() {
        try {
            if (!checkedAgain) {
                local.checkAgain(file.path(), fields);
            }
        } catch (MissingDataException e) {
            if (Files.exists(Path.of(path))) {
                throw e;
            }
        }
        checkedAgain = true;
    }

    /** Hardly any map repeats a key, so that is allowed for only once the file has failed. */
    private List<DuckDBReadableVector> nextChunk() {
        try {
            return fetch(false);
        } catch (MissingDataException e) {
            if (mayRepeatKeys || fields.stream().noneMatch(field -> AnyRowGroups.hasMap(field.type()))) {
                throw e;
            }
            mayRepeatKeys = true;
            return fetch(true);
        }
    }

    /** The driver takes an error among its chunks for their end, so only the count of rows shows one. */
    private List<DuckDBReadableVector> fetch(boolean anew) {
        try {
            if (anew && result != null) {
                result.close();
                result = null;
            }
            if (result == null) {
                String select = Sql.each(fields, this::asReadable);
                result = database.prepare("SELECT %s FROM %s%s"
                                .formatted(
                                        select, local.rowsAt(path, fields), position == 0 ? "" : " OFFSET " + position))
                        .query();
            }
            if (!result.nextChunk()) {
                throw new MissingDataException(
                        "expected %d rows in %s; found %d".formatted(file.rows(), file.path(), position));
            }
            return LongStream.range(0, fields.size())
                    .mapToObj(result.chunk()::vector)
                    .toList();
        } catch (SQLException e) {
            throw NO_FAULT_OF_THE_FILE.matcher(String.valueOf(e.getMessage())).find()
                    ? new OutOfReachException("could not read " + file.path(), e)
                    : MissingDataException.unlessOutOfReach("could not read " + file.path(), e);
        }
    }

    private Origin origin(int row) {
        int columns = decoders.length;
        DuckDBReadableVector source = chunk.get(columns);
        return source.isNull(row)
                ? Origin.UNKNOWN
                : new Origin(
                        source.getString(row),
                        chunk.get(columns + 1).getInt(row),
                        chunk.get(columns + 2).getLong(row));
    }

    /** The driver's chunks can give neither bytes nor UUIDs. */
    private String asReadable(FileField field) {
        return switch (field.type().kind()) {
            case BINARY -> "base64(%s)".formatted(Sql.name(field));
            case NESTED ->
                DuckDbText.toText(
                        mayRepeatKeys
                                ? StoredShape.withRepeatedKeys(field.type()).valueOf(Sql.name(field))
                                : Sql.name(field),
                        field.type());
            case UUID -> "CAST(%s AS VARCHAR)".formatted(Sql.name(field));
            case BOOLEAN, INT, LONG, FLOAT, DOUBLE, DECIMAL, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, STRING ->
                Sql.asStored(field, Sql.name(field));
        };
    }

    private static Decoder decoderOf(ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN -> bits((from, row) -> from.getBoolean(row) ? 1 : 0);
            case INT, DATE -> bits(DuckDBReadableVector::getInt);
            case LONG, TIMESTAMP, TIMESTAMPTZ -> bits(DuckDBReadableVector::getLong);
            // An attached file may have 24:00, which no time is.
            case TIME -> (from, theirs, into, row) -> into.set(row, IcebergTypes.toValue(from.getLong(theirs), type));
            case FLOAT -> bits((from, row) -> Float.floatToRawIntBits(from.getFloat(row)));
            case DOUBLE -> bits((from, row) -> Double.doubleToRawLongBits(from.getDouble(row)));
            case DECIMAL -> (from, theirs, into, row) -> into.set(row, from.getBigDecimal(theirs));
            case STRING -> (from, theirs, into, row) -> into.set(row, from.getString(theirs));
            case NESTED -> (from, theirs, into, row) -> into.set(row, DuckDbText.value(from.getString(theirs), type));
            case UUID, BINARY -> (from, theirs, into, row) -> into.set(row, Values.fit(from.getString(theirs), type));
        };
    }

    private interface Bits {
        long of(DuckDBReadableVector vector, int row);
    }

    private static Decoder bits(Bits bits) {
        return (from, theirs, into, row) -> ((NumberColumn) into).setBits(row, bits.of(from, theirs));
    }

    @Override
    public void close() {
        try (local;
                database) {
            if (result != null) {
                result.close();
            }
        } catch (SQLException e) {
            throw new StoreException("could not stop DuckDB", e);
        }
    }
}
