package io.fedcat.stores.iceberg.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;

/**
 * What a Parquet file would be if some of its fields had other ids: the same pages, and another footer.
 *
 * @param ids the new ids by the old ones
 * @param digest of the original's location and of the new footer
 */
public record RenumberedFile(InputFile original, Map<Integer, Integer> ids, long footerStart, long bytes, UUID digest) {
    private static final int BUFFER_BYTES = 1 << 20;
    private static final int SLICE_BYTES = 4 << 20;

    /** Writers repeat the schema under these keys, and a reader could take the old ids from there. */
    private static final List<String> SCHEMA_KEYS = List.of("iceberg.schema", "ARROW:schema");

    /** Empty if the file has none of the fields. */
    public static Optional<RenumberedFile> of(InputFile original, Map<Integer, Integer> ids) {
        try (CheckedFile file = CheckedFile.open(original)) {
            if (file.footer().leaves().stream().noneMatch(leaf -> isAmong(leaf, ids))) {
                return Optional.empty();
            }
            long start = file.footer().start();
            byte[] footer = renumbered(file.footer(), ids);
            return Optional.of(
                    new RenumberedFile(original, ids, start, start + footer.length, digestOf(original, footer)));
        } catch (IOException e) {
            throw new MissingDataException("could not read " + original.location(), e);
        }
    }

    public void writeTo(OutputFile copy) {
        try (CheckedFile file = CheckedFile.open(original)) {
            byte[] footer = renumbered(file.footer(), ids);
            if (!digestOf(original, footer).equals(digest)) {
                throw new MissingDataException("expected %s to have the footer that it had before; found another"
                        .formatted(original.location()));
            }
            byte[] buffer = new byte[BUFFER_BYTES];
            try (OutputStream out = copy.createOrOverwrite()) {
                for (long at = 0; at < footerStart; at += buffer.length) {
                    int count = (int) Math.min(buffer.length, footerStart - at);
                    file.read(at, buffer, 0, count);
                    out.write(buffer, 0, count);
                }
                out.write(footer);
            }
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not copy %s to %s".formatted(original.location(), copy.location()), e);
        }
    }

    /**
     * Compares a copy's footer, and one slice of its pages, with what they should be. No stock engine verifies either, and {@code verify}
     * reads only the original.
     *
     * @param round counts the checks of this file, which take the slices in turn
     */
    public boolean isCopiedBy(InputFile copy, long round) {
        try (CheckedFile file = CheckedFile.open(copy);
                CheckedFile source = CheckedFile.open(original)) {
            long from = round % Math.max(1, (footerStart + SLICE_BYTES - 1) / SLICE_BYTES) * SLICE_BYTES;
            byte[] expected = new byte[(int) Math.min(SLICE_BYTES, footerStart - from)];
            byte[] found = new byte[expected.length];
            source.read(from, expected, 0, expected.length);
            file.read(from, found, 0, found.length);
            byte[] footer = new byte[(int) (bytes - footerStart)];
            file.read(footerStart, footer, 0, footer.length);
            return Arrays.equals(expected, found) && digestOf(original, footer).equals(digest);
        } catch (MissingDataException goneOrDamaged) {
            return false;
        }
    }

    private static byte[] renumbered(ParquetFooter footer, Map<Integer, Integer> ids) throws IOException {
        FileMetaData metadata = footer.metadata().deepCopy();
        metadata.getSchema().stream()
                .filter(field -> isAmong(field, ids))
                .forEach(field -> field.setField_id(ids.getOrDefault(field.getField_id(), 0)));
        if (metadata.isSetKey_value_metadata()) {
            metadata.getKey_value_metadata().removeIf(entry -> SCHEMA_KEYS.contains(entry.getKey()));
        }
        return ParquetFooter.encode(metadata);
    }

    private static boolean isAmong(SchemaElement field, Map<Integer, Integer> ids) {
        return field.isSetField_id() && ids.containsKey(field.getField_id());
    }

    private static UUID digestOf(InputFile original, byte[] footer) {
        byte[] location = original.location().getBytes(UTF_8);
        return UUID.nameUUIDFromBytes(ByteBuffer.allocate(location.length + footer.length)
                .put(location)
                .put(footer)
                .array());
    }
}
