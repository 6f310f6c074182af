package io.fedcat.workers.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.disk.FileRange;
import io.fedcat.workers.input.CsvRecords;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds where a CSV file can be cut: after a line feed that is outside quotes. A wrong cut could change no value, since the parser
 * of the piece before it would miss a closing quote.
 */
final class CsvCuts {
    static final int PIECE_BYTES = 2 << 20;
    private static final int BUFFER_BYTES = 64 << 10;
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

    private final FileChannel file;

    CsvCuts(FileChannel file) {
        this.file = file;
    }

    /** The last is the file's end. */
    List<Long> ends(CsvRecords.Header header) throws IOException {
        long size = file.size();
        List<Long> lineStarts = new ArrayList<>(List.of(startOfText(size)));
        for (long at = PIECE_BYTES; at < size; at += PIECE_BYTES) {
            InputStream rest = new BufferedInputStream(new FileRange(file, at, size));
            do {
                at++;
            } while (at < size && rest.read() != '\n');
            if (at < size) {
                lineStarts.add(at);
            }
        }
        int stretches = lineStarts.size() - 1;
        List<Boolean> endsQuoted = IntStream.range(0, stretches)
                .parallel()
                .mapToObj(i -> endsQuoted(lineStarts.get(i), lineStarts.get(i + 1), false, header))
                .toList();
        List<Long> ends = new ArrayList<>();
        boolean quoted = false;
        for (int i = 0; i < stretches; i++) {
            quoted = quoted ? endsQuoted(lineStarts.get(i), lineStarts.get(i + 1), true, header) : endsQuoted.get(i);
            if (!quoted) {
                ends.add(lineStarts.get(i + 1));
            }
        }
        ends.add(size);
        return ends;
    }

    long linesBefore(long end) {
        long lines = 0;
        byte[] buffer = new byte[BUFFER_BYTES];
        InputStream in = new FileRange(file, 0, end);
        for (int count = read(in, buffer); count > 0; count = read(in, buffer)) {
            for (int i = 0; i < count; i++) {
                lines += buffer[i] == '\n' ? 1 : 0;
            }
        }
        return lines;
    }

    private long startOfText(long size) throws IOException {
        return Arrays.equals(new FileRange(file, 0, size).readNBytes(BYTE_ORDER_MARK.length), BYTE_ORDER_MARK)
                ? BYTE_ORDER_MARK.length
                : 0;
    }

    /** A quote opens only at a field's start, or right after one has closed. Any other, as in {@code 5" disk}, is text. */
    private boolean endsQuoted(long start, long end, boolean startsQuoted, CsvRecords.Header header) {
        boolean quoted = startsQuoted;
        long closedAt = -2;
        byte before = '\n';
        byte[] buffer = new byte[BUFFER_BYTES];
        InputStream in = new FileRange(file, start, end);
        long passed = 0;
        for (int count = read(in, buffer); count > 0; count = read(in, buffer)) {
            // The JDK searches a string many bytes at a time.
            String bytes = new String(buffer, 0, count, StandardCharsets.ISO_8859_1);
            for (int i = bytes.indexOf('"'); i >= 0; i = bytes.indexOf('"', i + 1)) {
                byte last = lastBefore(i, buffer, before, header.isSpaced());
                closedAt = quoted ? passed + i : closedAt;
                quoted = !quoted
                        && (last == header.separator() || last == '\n' || last == '\r' || closedAt == passed + i - 1);
            }
            before = lastBefore(count, buffer, before, header.isSpaced());
            passed += count;
        }
        return quoted;
    }

    /** @param earlier the answer for the buffer's start */
    private static byte lastBefore(int index, byte[] buffer, byte earlier, boolean skipsSpaces) {
        int at = index - 1;
        while (skipsSpaces && at >= 0 && buffer[at] == ' ') {
            at--;
        }
        return at < 0 ? earlier : buffer[at];
    }

    private static int read(InputStream in, byte[] buffer) {
        try {
            return in.read(buffer);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
