package io.fedcat.stores.iceberg.parquet;

import io.fedcat.stores.iceberg.bounded.HeapBudget;
import java.io.IOException;
import java.io.RandomAccessFile;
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
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Checksums of a Parquet file, by which a reader can check just the columns that it needs. DuckDB writes none, so a
 * flipped bit could read as another value.
 *
 * <p>They go before the footer, where no reader of Parquet looks. From there on is the file's tail, whose own length and
 * checksum are in the file's name, since Iceberg's manifests have no field for them.
 */
final class Checksums {
    private static final Pattern TAIL_IN_NAME = Pattern.compile("\\.crc32c-(\\d+)-(\\p{XDigit}{8})\\.parquet$");
    /** The owner of the bytes that are no one column's. */
    static final int EVERY_FIELD = -1;
    /** The footer's length, and PAR1. */
    private static final int TRAILER_BYTES = 8;

    private static final int BYTES_PER_PART = 3 * Integer.BYTES;
    private static final int HEAP_PER_PART = 100;

    /** A reader holds a whole part in the heap, so a longer column chunk is divided. */
    static final int MAX_PART_BYTES = 4 << 20;

    /** A column chunk or a piece of one, a Bloom filter, what lies between them, or the tail. Each begins where the one before it ends. */
    record Part(int field, long start, int length, int checksum) {
        boolean mattersTo(Set<Integer> fields) {
            return field == EVERY_FIELD || fields.contains(field);
        }
    }

    private Checksums() {}

    /** Adds them to a file that has just been written with these fields, and returns its new path. */
    static Path addTo(Path path, List<FileField> fields, Connection database) throws IOException, SQLException {
        byte[] tail;
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(file.length() - TRAILER_BYTES);
            byte[] footer = new byte[Integer.reverseBytes(file.readInt()) + TRAILER_BYTES];
            long footerStart = file.length() - footer.length;
            file.seek(footerStart);
            file.readFully(footer);

            file.seek(0);
            List<Part> parts = sumColumns(file, path, fields, database);
            sumUpTo(footerStart, EVERY_FIELD, file, parts);
            tail = tail(parts, footer);
            file.write(tail);
        }
        Path named = path.resolveSibling(path.getFileName().toString().replace(".parquet", suffixFor(tail)));
        return Files.move(path, named, StandardCopyOption.ATOMIC_MOVE);
    }

    /** What takes the place of {@code .parquet} in the name of a file with this tail. */
    static String suffixFor(byte[] tail) {
        return ".crc32c-%s-%08x.parquet".formatted(tail.length, of(tail, tail.length));
    }

    static Part partOf(int field, long start, byte[] bytes) {
        return new Part(field, start, bytes.length, of(bytes, bytes.length));
    }

    /** Empty for a file without checksums. */
    static Optional<Part> tailOf(String path, long fileLength) {
        Matcher name = TAIL_IN_NAME.matcher(path);
        if (!name.find()) {
            return Optional.empty();
        }
        int length = Integer.parseInt(name.group(1));
        int checksum = Integer.parseUnsignedInt(name.group(2), 16);
        return Optional.of(new Part(EVERY_FIELD, Math.max(0, fileLength - length), length, checksum));
    }

    static List<Part> partsIn(byte[] tail, HeapBudget budget) {
        ByteBuffer in = ByteBuffer.wrap(tail);
        List<Part> parts = new ArrayList<>();
        long start = 0;
        for (int left = in.getInt(); left > 0; left--) {
            budget.take(HEAP_PER_PART);
            Part part = new Part(in.getInt(), start, in.getInt(), in.getInt());
            parts.add(part);
            start += part.length();
        }
        return parts;
    }

    static int of(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    static byte[] tail(List<Part> parts, byte[] footer) {
        ByteBuffer tail = ByteBuffer.allocate(Integer.BYTES + parts.size() * BYTES_PER_PART + footer.length);
        tail.putInt(parts.size());
        parts.forEach(part -> tail.putInt(part.field()).putInt(part.length()).putInt(part.checksum()));
        return tail.put(footer).array();
    }

    private static List<Part> sumColumns(RandomAccessFile file, Path path, List<FileField> fields, Connection database)
            throws IOException, SQLException {
        String query = """
                WITH chunks AS (FROM parquet_metadata(%s))
                SELECT column_id, coalesce(dictionary_page_offset, data_page_offset), total_compressed_size FROM chunks
                UNION ALL SELECT column_id, bloom_filter_offset, bloom_filter_length FROM chunks WHERE bloom_filter_length > 0
                ORDER BY 2""".formatted(Sql.paths(List.of(path.toString())));
        List<Part> parts = new ArrayList<>();
        try (Statement sql = database.createStatement();
                ResultSet found = sql.executeQuery(query)) {
            while (found.next()) {
                long start = found.getLong(2);
                sumUpTo(start, EVERY_FIELD, file, parts);
                sumUpTo(start + found.getLong(3), fields.get(found.getInt(1)).id(), file, parts);
            }
        }
        return parts;
    }

    /** Reads on to {@code end}, and makes parts of what it has passed. */
    private static void sumUpTo(long end, int field, RandomAccessFile file, List<Part> parts) throws IOException {
        for (long start = file.getFilePointer(); start < end; start = file.getFilePointer()) {
            byte[] bytes = new byte[(int) Math.min(MAX_PART_BYTES, end - start)];
            file.readFully(bytes);
            parts.add(partOf(field, start, bytes));
        }
    }
}
