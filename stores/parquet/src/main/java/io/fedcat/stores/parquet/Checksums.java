package io.fedcat.stores.parquet;

import io.fedcat.stores.parquet.bounded.HeapBudget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Checksums of a Parquet file, by which a reader can check just the columns that it needs. Without them, a
 * flipped bit could read as another value.
 *
 * <p>They go before the footer, where no reader of Parquet looks. From there on is the file's tail, whose own length and
 * checksum are in the file's name, since Iceberg's manifests have no field for them.
 */
public final class Checksums {
    private static final Pattern TAIL_IN_NAME = Pattern.compile("\\.crc32c-(\\d+)-(\\p{XDigit}{8})\\.parquet$");
    /** The owner of the bytes that are no one column's. */
    static final int EVERY_FIELD = -1;

    private static final int BYTES_PER_PART = 3 * Integer.BYTES;
    private static final int HEAP_PER_PART = 100;

    /** A reader holds a whole part in the heap, so a longer column chunk is divided. */
    static final int MAX_PART_BYTES = 4 << 20;

    /** A column chunk or a piece of one, a Bloom filter, what lies between them, or the tail. Each begins where the one before it ends. */
    public record Part(int field, long start, int length, int checksum) {
        boolean mattersTo(Set<Integer> fields) {
            return field == EVERY_FIELD || fields.contains(field);
        }
    }

    private Checksums() {}

    /** What takes the place of {@code .parquet} in the name of a file with this tail. */
    static String suffixFor(byte[] tail) {
        return ".crc32c-%s-%08x.parquet".formatted(tail.length, of(tail, tail.length));
    }

    static List<Part> partsOf(int field, long start, byte[] bytes) {
        List<Part> parts = new ArrayList<>();
        for (int from = 0; from < bytes.length; from += MAX_PART_BYTES) {
            int length = Math.min(MAX_PART_BYTES, bytes.length - from);
            CRC32C checksum = new CRC32C();
            checksum.update(bytes, from, length);
            parts.add(new Part(field, start + from, length, (int) checksum.getValue()));
        }
        return parts;
    }

    /** Empty for a file without checksums. */
    public static Optional<Part> tailOf(String path, long fileLength) {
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

    static byte[] afterParts(byte[] tail) {
        return Arrays.copyOfRange(
                tail, Integer.BYTES + Math.max(0, ByteBuffer.wrap(tail).getInt()) * BYTES_PER_PART, tail.length);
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
}
