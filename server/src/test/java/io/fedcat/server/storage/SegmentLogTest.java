package io.fedcat.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentLogTest {
    private static final int SEGMENT_BYTES = 100;

    @TempDir
    @SuppressWarnings("NullAway.Init") // JUnit sets it.
    Path home;

    @SuppressWarnings("NullAway.Init") // It is set before each test.
    private Path directory;

    @BeforeEach
    void makeDirectory() throws IOException {
        directory = Files.createDirectory(home.resolve("log"));
    }

    @Test
    void itHoldsWhatAListWouldAcrossRestarts() throws IOException {
        Random random = new Random(1);
        TreeMap<Long, byte[]> model = new TreeMap<>();
        long next = 1;
        SegmentLog log = new SegmentLog(directory, SEGMENT_BYTES);
        for (int step = 0; step < 600; step++) {
            long first = model.isEmpty() ? next : model.firstKey();
            switch (random.nextInt(12)) {
                case 0 -> {
                    next = random.nextLong(first, next + 1);
                    log.dropFrom(next);
                    model.tailMap(next).clear();
                }
                case 1 -> {
                    long kept = random.nextLong(first, next + 3);
                    log.dropBefore(kept);
                    model.headMap(kept).clear();
                    next = Math.max(next, kept);
                }
                case 2 -> {
                    log.close();
                    log = new SegmentLog(directory, SEGMENT_BYTES);
                }
                default -> {
                    List<byte[]> records = List.of(record(step), record(-step));
                    log.append(records);
                    for (byte[] record : records) {
                        model.put(next++, record);
                    }
                }
            }
            assertThat(log.nextIndex()).isEqualTo(next);
            assertThat(log.read(next)).isNull();
            for (Map.Entry<Long, byte[]> entry : model.entrySet()) {
                assertThat(log.read(entry.getKey())).isEqualTo(entry.getValue());
            }
        }
        log.dropBefore(next);
        log.close();
        assertThat(Segment.list(directory)).hasSize(1);
    }

    @Test
    void aTornTailIsDroppedWhereverItIsTorn() throws IOException {
        byte[] endBeforeTheAppend;
        try (SegmentLog log = new SegmentLog(directory, SEGMENT_BYTES)) {
            endBeforeTheAppend = Files.readAllBytes(LogEnd.of(directory));
            log.append(List.of(record(1), record(2)));
        }
        Path file = firstSegment(directory);
        byte[] whole = Files.readAllBytes(file);
        for (int kept = whole.length / 2; kept < whole.length; kept++) {
            // A power loss can cut the file short, or leave zeros where the write should be.
            for (int length : List.of(kept, whole.length)) {
                Files.write(file, Arrays.copyOf(Arrays.copyOf(whole, kept), length));
                Files.write(LogEnd.of(directory), endBeforeTheAppend);
                try (SegmentLog log = new SegmentLog(directory, SEGMENT_BYTES)) {
                    assertThat(log.nextIndex()).isEqualTo(2);
                    log.append(List.of(record(3)));
                    assertThat(log.read(2)).isEqualTo(record(3));
                }
            }
        }
    }

    @Test
    void damageIsNeverReadAsARecordOrSkipped() throws IOException {
        try (SegmentLog log = new SegmentLog(directory, SEGMENT_BYTES)) {
            for (int i = 0; i < 20; i++) {
                log.append(List.of(record(i)));
            }
            byte[] bytes = Files.readAllBytes(firstSegment(directory));
            bytes[10] ^= 1;
            Files.write(firstSegment(directory), bytes);

            assertThatThrownBy(() -> log.read(1)).hasMessageContaining("checksum");
        }
        assertThatThrownBy(() -> new SegmentLog(directory, SEGMENT_BYTES)).hasMessageContaining("damaged at 1");
    }

    @Test
    void aLogThatLostRecordsWhichItHadSyncedIsRefusedAndLeftAlone() throws IOException {
        append(3);
        Path file = firstSegment(directory);
        byte[] whole = Files.readAllBytes(file);
        for (int at = 0; at < whole.length; at++) {
            byte[] flipped = whole.clone();
            flipped[at] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, at))) {
                Files.write(file, damaged);
                assertIsRefused();
                assertThat(file).hasBinaryContent(damaged);
            }
        }
        Files.delete(file);
        assertIsRefused();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void theLossOfTheLastSegmentIsRefusedUntilAnOperatorAcceptsIt() throws IOException {
        append(10);
        long firstLost = Segment.list(directory).get(1);
        new Segment(directory, firstLost).delete();
        assertIsRefused();

        Files.delete(LogEnd.of(directory));

        assertThat(append(0)).isEqualTo(firstLost);
    }

    @Test
    void recordsBeyondTheNotedEndAreKept() throws IOException {
        append(1);
        byte[] lastSynced = Files.readAllBytes(LogEnd.of(directory));
        append(20);

        Files.write(LogEnd.of(directory), lastSynced);

        assertThat(append(0)).isEqualTo(22);
    }

    @Test
    void aDamagedNoteOfTheEndMattersOnlyIfBytesWouldBeCut() throws IOException {
        append(3);
        Files.write(LogEnd.of(directory), new byte[12]);
        assertThat(append(0)).isEqualTo(4);

        Files.write(LogEnd.of(directory), new byte[0]);
        Files.write(firstSegment(directory), new byte[1], StandardOpenOption.APPEND);
        assertIsRefused();
    }

    /** Opens the log, appends that many records, and returns its next index. */
    private long append(int records) throws IOException {
        try (SegmentLog log = new SegmentLog(directory, SEGMENT_BYTES)) {
            for (int i = 0; i < records; i++) {
                log.append(List.of(record(i)));
            }
            return log.nextIndex();
        }
    }

    private void assertIsRefused() {
        assertThatThrownBy(() -> append(0)).hasMessageContaining("is damaged");
    }

    private static byte[] record(int number) {
        return ("record " + number).getBytes(UTF_8);
    }

    private static Path firstSegment(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.min(Comparator.naturalOrder()).orElseThrow();
        }
    }
}
