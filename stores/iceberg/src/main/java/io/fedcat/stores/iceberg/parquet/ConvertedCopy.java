package io.fedcat.stores.iceberg.parquet;

import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.iceberg.parquet.Copy.Stored;
import io.fedcat.stores.row.BatchReader;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;

/**
 * The rows of an attached file, written again as fedcat writes its own. Stock engines would compare milliseconds with microseconds,
 * take nanoseconds for them, or give an unsigned number a sign.
 *
 * @param fields as the copy has them
 */
public record ConvertedCopy(AttachedFileIO source, String location, long rows, List<FileField> fields, UUID digest)
        implements Copy {
    /** @param ids the new ids by the old ones */
    public static ConvertedCopy of(AttachedFileIO source, AttachedFile file, Map<Integer, Integer> ids) {
        List<FileField> fields = source.fields().stream()
                .map(field -> new FileField(ids.getOrDefault(field.id(), field.id()), field.name(), field.type()))
                .toList();
        UUID digest = Copy.digestOf(FooterCopy.of(source, file, ids).digest() + " " + fields);
        return new ConvertedCopy(source, file.location(), file.footer().rows(), fields, digest);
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
        io.fedcat.stores.DataFile original = new io.fedcat.stores.DataFile(location, rows, 0, Map.of());
        try (BatchReader batches =
                ParquetReader.throughDuckDb(source, original, FileField.withOrigin(source.fields()))) {
            DataFile written = new ParquetWriter(io, fields, () -> start + ".parquet").writeOne(batches);
            return new Stored(written.location(), written.fileSizeInBytes());
        }
    }
}
