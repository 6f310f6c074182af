package io.fedcat.stores.log;

import static io.fedcat.stores.contract.LogStoreContract.ids;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.Row;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.location.Tenancy;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leaves the files as a crash, a stale writer or a bad disk would. */
class DamagedLogTest {
    @TempDir
    Path directory;

    private Fixture events;
    private Path segment;

    @BeforeEach
    void appendTwoRecords() {
        events = Fixture.of(SourceKind.LOG, directory.toString());
        segment = Segment.pathOf(directory.resolve("lane-0"), 0);
        open().append(0, ids(0, 2));
    }

    @Test
    void aFrameFromTheFutureCountsAsOld() throws IOException {
        long offset = Files.size(segment);
        ByteBuffer frame = ByteBuffer.wrap(
                Frame.encode(offset, Frame.Kind.RECORDS, 2, ids(2, 3)).array());
        frame.putLong(20, Instant.now().plus(Duration.ofDays(365)).toEpochMilli());
        appendWithSoundChecksum(frame, offset);

        assertThat(open().append(0, ids(3, 4))).isEqualTo(4);
        assertThat(open().positionAt(LaneRange.of(0, 0, 4), Instant.now().plusSeconds(1)))
                .isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(ints = {Integer.MAX_VALUE - Integer.BYTES - FrameScanner.PIECE_BYTES, Integer.MAX_VALUE, -1})
    void aRecordIsNotBelievedToBeLongerThanItsFrame(int length) throws IOException {
        long offset = Files.size(segment);
        ByteBuffer frame = Frame.encode(offset, Frame.Kind.RECORDS, 2, List.of(new byte[0]));
        frame.putInt(Frame.HEADER_BYTES, length);
        frame.putInt(32, Frame.checksum(frame.slice(Frame.HEADER_BYTES, Integer.BYTES)));
        appendWithSoundChecksum(frame, offset);

        assertThatThrownBy(() -> read(0, 3)).hasStackTraceContaining("expected a record within its frame");
    }

    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aHeaderThatEndsWhereItBeginsIsNoFrame() throws IOException {
        long offset = Files.size(segment);
        ByteBuffer frame = Frame.encode(offset, Frame.Kind.SYNCED, 2, List.of());
        appendWithSoundChecksum(frame.putInt(28, -Frame.HEADER_BYTES), offset);

        assertThat(open().append(0, ids(2, 3))).isEqualTo(3);
        assertThat(read(0, 3)).containsExactly(0L, 1L, 2L);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aSegmentThatWasLengthenedIsRefusedUntilItIsCutBack() throws IOException {
        long size = Files.size(segment);
        setLength(1L << 40);

        assertThatThrownBy(() -> open().append(0, ids(2, 3)))
                .isNotInstanceOf(MissingDataException.class)
                .hasStackTraceContaining("expected a segment of at most");

        setLength(size);
        assertThat(open().append(0, ids(2, 3))).isEqualTo(3);
        assertThat(read(0, 3)).containsExactly(0L, 1L, 2L);
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void falseHeadersThatOverlapAreNotAllChecked() throws IOException {
        int payloadBytes = 16 << 20;
        for (int header = 0; header < 1000; header++) {
            long offset = Files.size(segment);
            appendWithSoundChecksum(
                    Frame.encode(offset, Frame.Kind.SYNCED, 2, List.of()).putInt(28, payloadBytes), offset);
        }
        setLength(Files.size(segment) + payloadBytes);

        assertThatThrownBy(() -> open().append(0, ids(2, 3)))
                .hasStackTraceContaining("expected frames in the segments");
    }

    private void setLength(long bytes) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
            file.setLength(bytes);
        }
    }

    @Test
    void notesThatAreTooLargeTogetherAreRefused() throws IOException {
        Path board = Files.createDirectories(directory.resolve("board"));
        for (int note = 0; note < 33; note++) {
            try (RandomAccessFile sparse =
                    new RandomAccessFile(board.resolve(note + ".json").toFile(), "rw")) {
                sparse.setLength(8 << 20);
            }
        }

        assertThatThrownBy(new DirectoryBoard(board)::read).hasStackTraceContaining("bytes in all notes together");
    }

    @Test
    void aLargeFrameIsReadInPiecesAndDamageBetweenThemIsNoticed() throws IOException {
        int end = 100_000;
        open().append(0, ids(2, end));
        assertThat(read(0, end)).isEqualTo(LongStream.range(0, end).boxed().toList());
        assertThat(read(end - 2, end)).containsExactly(end - 2L, end - 1L);

        try (FileChannel file = FileChannel.open(segment, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            FrameScanner scanner = new FrameScanner(file, 0, file.size(), new ScanBudget());
            Frame frame = Objects.requireNonNull(scanner.next());
            while (frame.end() < end) {
                frame = Objects.requireNonNull(scanner.next());
            }
            Frame large = frame;
            file.write(ByteBuffer.wrap(new byte[] {-1}), large.offset() + FrameScanner.PIECE_BYTES + 100);

            assertThatThrownBy(() -> scanner.piece(large, 1)).hasMessageContaining("has changed");
        }
    }

    @Test
    void aWriteTornAtAnyByteIsSkipped() throws IOException {
        byte[] before = Files.readAllBytes(segment);
        byte[] frame = Frame.encode(before.length, Frame.Kind.RECORDS, 2, ids(100, 108))
                .array();
        for (int written = 0; written < frame.length; written++) {
            Files.write(segment, before);
            append(Arrays.copyOf(frame, written));

            assertThat(open().ends(1)).isEqualTo(LaneVector.of(2));
            assertThat(open().append(0, ids(2, 3))).isEqualTo(3);
            assertThat(read(0, 3)).containsExactly(0L, 1L, 2L);
        }
    }

    @Test
    void aWriterThatWakesAfterAnotherHasAppendedAddsNothing() throws IOException {
        byte[] stale = Frame.encode(Files.size(segment), Frame.Kind.RECORDS, 2, ids(100, 108))
                .array();
        open().append(0, ids(2, 3));
        append(stale);

        assertThat(open().append(0, ids(3, 4))).isEqualTo(4);
        assertThat(read(0, 4)).containsExactly(0L, 1L, 2L, 3L);
    }

    @Test
    void aWriterThatCanSeeThatItHasLostWritesNothing() throws IOException {
        Segment stale = new Segment(segment);
        try (FileChannel file = stale.open()) {
            Segment.Tail seen = stale.catchUp(file);
            open().append(0, ids(2, 3));
            long size = Files.size(segment);

            assertThat(stale.tryAppend(file, seen, Frame.Kind.RECORDS, ids(100, 108)))
                    .isFalse();
            assertThat(segment).hasSize(size);
        }
    }

    @Test
    void damageToAnyByteOfTheLastRecordsIsAnErrorAndTheirPositionsAreNotReused() throws IOException {
        byte[] whole = Files.readAllBytes(segment);
        for (int at = 0; at < whole.length - Frame.HEADER_BYTES; at++) {
            byte[] damaged = whole.clone();
            damaged[at] ^= 1;
            Files.write(segment, damaged);

            assertThat(open().append(0, ids(2, 3))).isEqualTo(3);
            assertThatExceptionOfType(MissingDataException.class).isThrownBy(() -> read(0, 3));
            assertThat(read(2, 3)).containsExactly(2L);
        }
    }

    @Test
    void anotherWriterStartsTheNextSegmentIfTheOneThatSealedHasDied() throws IOException {
        append(Frame.encode(Files.size(segment), Frame.Kind.SEALED, 2, List.of())
                .array());

        assertThat(open().append(0, ids(2, 3))).isEqualTo(3);
        assertThat(Segment.pathOf(directory.resolve("lane-0"), 2)).isNotEmptyFile();
        assertThat(read(0, 3)).containsExactly(0L, 1L, 2L);
    }

    @Test
    void aTrimmedSegmentThatAFrozenWriterCreatesAgainTakesNoRecords() throws IOException {
        LogStore stale = open();
        stale.append(0, ids(2, 3));
        open().collect(events.retaining(LaneVector.of(3), LaneVector.EMPTY));
        Files.createFile(segment);

        assertThat(stale.append(0, ids(3, 4))).isEqualTo(4);
        assertThat(segment).isEmptyFile();
        assertThat(read(3, 4)).containsExactly(3L);
    }

    @Test
    void aLaneThatWentBackGivesNoNewRecordForAPublishedOneThoughItIsStillShort() throws IOException {
        byte[] older = Files.readAllBytes(segment);
        open().append(0, ids(2, 5));
        LaneBounds unpublished = new LaneBounds(LaneVector.zeros(1), LaneVector.zeros(1), LaneVector.EMPTY);
        long mark = open().check(unpublished).revision().get(0);
        Files.write(segment, older);
        open().append(0, ids(7, 8));

        assertThatThrownBy(() -> open().read(new LaneRange(0, 2, 3, mark), events.only("id"))
                        .toList())
                .isInstanceOf(MissingDataException.class)
                .hasMessageContaining("found that it ends at 3, so the log was truncated");
    }

    private LogStore open() {
        return new LocalLog(Tenancy.of(events.table(), events.source()), 1 << 20);
    }

    private void appendWithSoundChecksum(ByteBuffer frame, long offset) throws IOException {
        frame.putInt(
                40,
                Frame.checksum(ByteBuffer.allocate(48)
                        .put(frame.slice(0, 40))
                        .putLong(offset)
                        .flip()));
        byte[] bytes = new byte[frame.limit()];
        frame.get(0, bytes);
        append(bytes);
    }

    private void append(byte[] bytes) throws IOException {
        Files.write(segment, bytes, StandardOpenOption.APPEND);
    }

    private List<Object> read(long from, long to) {
        List<Row> rows =
                open().read(LaneRange.of(0, from, to), events.only("id")).toList();
        return rows.stream().flatMap(row -> row.values().stream()).toList();
    }
}
