package io.fedcat.engines.rest.export;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.BatchReader;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.parquet.AttachedFile;
import io.fedcat.stores.parquet.AttachedFileIO;
import io.fedcat.stores.parquet.CheckedFile;
import io.fedcat.stores.parquet.Checksums;
import io.fedcat.stores.parquet.Copy;
import io.fedcat.stores.parquet.Copy.Stored;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.MisreadRows;
import io.fedcat.stores.parquet.OwnFooter;
import io.fedcat.stores.parquet.ParquetReader;
import io.fedcat.stores.parquet.ParquetWriter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;

/**
 * The rows of a file, written again as fedcat writes its own under the present schema. Stock engines would compare milliseconds with microseconds,
 * take nanoseconds for them, or give an unsigned number a sign.
 *
 * @param read as the file has them
 * @param fields as the copy has them
 */
public record ConvertedCopy(
        FileIO source, io.fedcat.data.file.DataFile original, List<FileField> read, List<FileField> fields, UUID digest)
        implements Copy {
    /** @param ids the new ids by the old ones */
    public static ConvertedCopy of(AttachedFileIO source, AttachedFile file, Map<Integer, Integer> ids) {
        List<FileField> fields = source.fields().stream()
                .map(field -> new FileField(ids.getOrDefault(field.id(), field.id()), field.name(), field.type()))
                .toList();
        UUID digest = Copy.digestOf(FooterCopy.of(source, file, ids).digest() + " " + fields);
        return new ConvertedCopy(
                source,
                new io.fedcat.data.file.DataFile(file.location(), file.footer().rows(), 0, Map.of()),
                source.fields(),
                fields,
                digest);
    }

    /** For one of fedcat's own files. It is empty if that has each of these fields in its very type. A list of structs that it lacks stays out, since only then does PyIceberg read it as null. */
    public static Optional<ConvertedCopy> ifOutdated(
            FileIO io, io.fedcat.data.file.DataFile file, List<FileField> all) {
        Map<Integer, ColumnType> stored = OwnFooter.of(io.newInputFile(file.path(), file.bytes())).columns().stream()
                .collect(Collectors.toMap(FileField::id, FileField::type));
        List<FileField> fields = all.stream()
                .filter(field -> stored.containsKey(field.id()) || !MisreadRows.isListOfStructs(field.type()))
                .toList();
        return fields.stream().allMatch(field -> field.type().equals(stored.get(field.id())))
                ? Optional.empty()
                : Optional.of(new ConvertedCopy(
                        io, file, fields, FileField.withOrigin(fields), Copy.digestOf(file.path() + " " + fields)));
    }

    @Override
    public String location() {
        return original.path();
    }

    /** A file gets its checksum in its name when it is complete. */
    @Override
    public boolean isWhole(Stored found) {
        return Checksums.tailOf(found.path(), found.bytes()).isPresent();
    }

    @Override
    public boolean isIntact(InputFile copy, long round) {
        try (CheckedFile file = CheckedFile.open(copy)) {
            return FooterCopy.slice(file, file.length(), round).length > 0;
        } catch (MissingDataException goneOrDamaged) {
            return false;
        }
    }

    @Override
    public Stored writeTo(FileIO io, String start) {

        try (BatchReader batches = ParquetReader.open(source, original, FileField.withOrigin(read))) {
            DataFile written = new ParquetWriter(io, fields, () -> start + ".parquet").writeOne(batches);
            return new Stored(written.location(), written.fileSizeInBytes());
        }
    }
}
