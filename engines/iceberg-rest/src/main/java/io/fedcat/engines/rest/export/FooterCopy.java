package io.fedcat.engines.rest.export;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.stores.parquet.AttachedFile;
import io.fedcat.stores.parquet.AttachedFileIO;
import io.fedcat.stores.parquet.CheckedFile;
import io.fedcat.stores.parquet.Copy;
import io.fedcat.stores.parquet.Copy.Stored;
import io.fedcat.stores.parquet.ParquetFooter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.parquet.format.FileMetaData;

/**
 * A file's own pages with its {@link io.fedcat.stores.parquet.MendedFooter}, in which some fields may also have other ids.
 *
 * @param ids the new ids by the old ones
 */
public record FooterCopy(
        AttachedFileIO source, String location, Map<Integer, Integer> ids, long footerStart, long bytes, UUID digest)
        implements Copy {
    private static final int SLICE_BYTES = 4 << 20;

    private static final int BUFFER_BYTES = 1 << 20;

    public static FooterCopy of(AttachedFileIO source, AttachedFile file, Map<Integer, Integer> ids) {
        byte[] footer = footerOf(file, ids);
        long start = file.footerStart();
        return new FooterCopy(
                source, file.location(), ids, start, start + footer.length, digestOf(file.location(), footer));
    }

    @Override
    public boolean isWhole(Stored found) {
        return found.bytes() == bytes;
    }

    @Override
    public Stored writeTo(FileIO io, String start) {
        String path = start + ".parquet";
        AttachedFile original = source.newInputFile(location);
        byte[] footer = footerOf(original, ids);
        if (!digestOf(location, footer).equals(digest)) {
            throw new MissingDataException(
                    "expected %s to have the footer that it had before; found another".formatted(location));
        }
        try (CheckedFile file = CheckedFile.open(original);
                OutputStream out = io.newOutputFile(path).createOrOverwrite()) {
            byte[] buffer = new byte[BUFFER_BYTES];
            for (long at = 0; at < footerStart; at += buffer.length) {
                int count = (int) Math.min(buffer.length, footerStart - at);
                file.read(at, buffer, 0, count);
                out.write(buffer, 0, count);
            }
            out.write(footer);
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not copy %s to %s".formatted(location, path), e);
        }
        return new Stored(path, bytes);
    }

    /** Compares the footer, and one slice of the pages, with what they should be. */
    @Override
    public boolean isIntact(InputFile copy, long round) {
        try (CheckedFile file = CheckedFile.open(copy);
                CheckedFile original = CheckedFile.open(source.newInputFile(location))) {
            byte[] footer = new byte[(int) (bytes - footerStart)];
            file.read(footerStart, footer, 0, footer.length);
            return Arrays.equals(slice(original, footerStart, round), slice(file, footerStart, round))
                    && digestOf(location, footer).equals(digest);
        } catch (MissingDataException goneOrDamaged) {
            return false;
        }
    }

    /** One of the slices of a file's first bytes, each in its turn. */
    static byte[] slice(CheckedFile file, long length, long round) {
        long from = round % Math.max(1, (length + SLICE_BYTES - 1) / SLICE_BYTES) * SLICE_BYTES;
        byte[] slice = new byte[(int) Math.min(SLICE_BYTES, length - from)];
        file.read(from, slice, 0, slice.length);
        return slice;
    }

    private static byte[] footerOf(AttachedFile file, Map<Integer, Integer> ids) {
        FileMetaData metadata = file.footer().metadata().deepCopy();
        metadata.getSchema().stream()
                .skip(1)
                .forEach(field -> field.setField_id(ids.getOrDefault(field.getField_id(), field.getField_id())));
        return ParquetFooter.encode(metadata);
    }

    private static UUID digestOf(String location, byte[] footer) {
        return Copy.digestOf(location + UUID.nameUUIDFromBytes(footer));
    }
}
