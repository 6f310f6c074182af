package io.fedcat.stores.iceberg.parquet;

import static java.util.stream.Collectors.toSet;

import io.fedcat.stores.error.MissingDataException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.IOUtil;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;

/**
 * Checksums of a Parquet file, by which a reader can check just the columns that it needs. DuckDB writes none, so a
 * flipped bit could read as another value.
 *
 * <p>They go before the footer, where no reader of Parquet looks. From there on is the file's tail, whose own length and
 * checksum are in the file's name, since Iceberg's manifests have no field for them.
 */
public final class Checksums {
    private static final Pattern TAIL_IN_NAME = Pattern.compile("\\.crc32c-(\\d+)-(\\p{XDigit}{8})\\.parquet$");
    /** The owner of the bytes that are no one column's. Every reader checks them. */
    private static final int EVERY_FIELD = -1;
    /** The footer's length, and PAR1. */
    private static final int TRAILER_BYTES = 8;

    private static final int BUFFER_BYTES = 64 << 10;

    /** A column chunk, a Bloom filter, or what lies between them. Each begins where the one before it ends. */
    private record Part(int field, long length) {
        static final int BYTES = Integer.BYTES + Long.BYTES + Integer.BYTES;
    }

    private Checksums() {}

    /** Adds them to a file that has just been written with these fields, and returns its new path. */
    static Path addTo(Path file, List<FileField> fields, Connection database) throws IOException, SQLException {
        byte[] tail;
        try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "rw")) {
            out.seek(out.length() - TRAILER_BYTES);
            byte[] footer = new byte[Integer.reverseBytes(out.readInt()) + TRAILER_BYTES];
            long footerStart = out.length() - footer.length;
            out.seek(footerStart);
            out.readFully(footer);
            tail = tail(file, parts(file, fields, footerStart, database), footer);
            out.seek(footerStart);
            out.write(tail);
        }
        String suffix = ".crc32c-%d-%08x.parquet".formatted(tail.length, checksum(tail));
        Path named = file.resolveSibling(file.getFileName().toString().replace(".parquet", suffix));
        return Files.move(file, named, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Reads the footer and these fields, unless the file has no checksums, as an attached one has not. */
    public static void check(InputFile file, List<FileField> fields) {
        Matcher name = TAIL_IN_NAME.matcher(file.location());
        if (!name.find()) {
            return;
        }
        try (SeekableInputStream in = file.newStream()) {
            byte[] tail = new byte[Integer.parseInt(name.group(1))];
            in.seek(Math.max(0, file.getLength() - tail.length));
            IOUtil.readFully(in, tail, 0, tail.length);
            expect(Integer.parseUnsignedInt(name.group(2), 16), checksum(tail), file);
            checkParts(
                    in,
                    ByteBuffer.wrap(tail),
                    fields.stream().map(FileField::id).collect(toSet()),
                    file);
        } catch (NotFoundException e) {
            throw new MissingDataException("expected the file %s; found none".formatted(file.location()), e);
        } catch (IOException | UncheckedIOException e) {
            throw new MissingDataException("could not read " + file.location(), e);
        }
    }

    private static void checkParts(SeekableInputStream in, ByteBuffer tail, Set<Integer> wanted, InputFile file)
            throws IOException {
        long start = 0;
        for (int left = tail.getInt(); left > 0; left--) {
            Part part = new Part(tail.getInt(), tail.getLong());
            int expected = tail.getInt();
            if (part.field() == EVERY_FIELD || wanted.contains(part.field())) {
                in.seek(start);
                expect(expected, checksum(in, part.length()), file);
            }
            start += part.length();
        }
    }

    private static List<Part> parts(Path file, List<FileField> fields, long footerStart, Connection database)
            throws SQLException {
        String query = """
                WITH chunks AS (FROM parquet_metadata(%s))
                SELECT column_id, coalesce(dictionary_page_offset, data_page_offset), total_compressed_size FROM chunks
                UNION ALL SELECT column_id, bloom_filter_offset, bloom_filter_length FROM chunks WHERE bloom_filter_length > 0
                ORDER BY 2""".formatted(Sql.paths(List.of(file.toString())));
        List<Part> parts = new ArrayList<>();
        long end = 0;
        try (Statement sql = database.createStatement();
                ResultSet found = sql.executeQuery(query)) {
            while (found.next()) {
                parts.add(new Part(EVERY_FIELD, found.getLong(2) - end));
                parts.add(new Part(fields.get(found.getInt(1)).id(), found.getLong(3)));
                end = found.getLong(2) + found.getLong(3);
            }
        }
        parts.add(new Part(EVERY_FIELD, footerStart - end));
        parts.removeIf(part -> part.length() == 0);
        return parts;
    }

    private static byte[] tail(Path file, List<Part> parts, byte[] footer) throws IOException {
        ByteBuffer tail = ByteBuffer.allocate(Integer.BYTES + parts.size() * Part.BYTES + footer.length);
        tail.putInt(parts.size());
        try (SeekableInputStream in =
                org.apache.iceberg.Files.localInput(file.toFile()).newStream()) {
            for (Part part : parts) {
                tail.putInt(part.field()).putLong(part.length()).putInt(checksum(in, part.length()));
            }
        }
        return tail.put(footer).array();
    }

    private static int checksum(SeekableInputStream in, long length) throws IOException {
        CRC32C checksum = new CRC32C();
        byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, length)];
        for (long left = length; left > 0; left -= buffer.length) {
            int step = (int) Math.min(buffer.length, left);
            IOUtil.readFully(in, buffer, 0, step);
            checksum.update(buffer, 0, step);
        }
        return (int) checksum.getValue();
    }

    private static int checksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    private static void expect(int expected, int found, InputFile file) {
        if (found != expected) {
            throw new MissingDataException(
                    "expected %s to match its checksums; found it damaged. Restore it from a copy"
                            .formatted(file.location()));
        }
    }
}
