package io.fedcat.stores.parquet;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.stores.Conversion;
import io.fedcat.stores.FileBytes;
import io.fedcat.stores.parquet.Checksums.Part;
import io.fedcat.stores.parquet.bounded.HeapBudget;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.IOUtil;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a Parquet file a whole part at a time, and hands out no byte of a part that fails its {@link Checksums checksum}. A file that
 * has none of ours is checked by {@link ForeignPages its own}.
 */
public final class CheckedFile implements FileBytes {
    /** A query that selects one large file waits for its check, so each stretch of this length is checked by a thread of its own. */
    private static final long STRETCH_BYTES = 8 << 20;

    /** Many threads may check at once. */
    private static final int CHECK_BUFFER_BYTES = 256 << 10;

    static final String DAMAGED = "expected %s to match its checksums; found it damaged. Restore it from a copy";

    private final String path;
    private final long length;
    private final SeekableInputStream in;
    /** By where they start. A file without fedcat's checksums has none. */
    private final NavigableMap<Long, Part> parts = new TreeMap<>();

    private @Nullable ForeignPages foreign;
    private @Nullable Part loaded;
    private byte[] buffer = new byte[0];
    private byte[] tailBytes = new byte[0];
    private Signatures.@Nullable Verified signed;
    private Map<Integer, Conversion> conversions = Map.of();

    record Span(long from, long to) {}

    private CheckedFile(InputFile file) {
        this.path = file.location();
        this.length = file.getLength();
        this.in = file.newStream();
    }

    public static CheckedFile open(InputFile input) {
        CheckedFile file = withoutParts(input);
        try {
            if (!AttachedFile.isMended(input)) {
                Checksums.tailOf(file.path, file.length).ifPresent(file::learnParts);
            }
            if (SignedFileIO.verifierOf(input)
                    .filter(own -> file.verify(own).isEmpty())
                    .isPresent()) {
                throw new MissingDataException(DAMAGED.formatted(file.path));
            }
            return file;
        } catch (RuntimeException e) {
            file.close();
            throw e;
        }
    }

    private static CheckedFile withoutParts(InputFile input) {
        try {
            return new CheckedFile(input);
        } catch (NotFoundException e) {
            throw MissingDataException.unlessOutOfReach(
                    "expected the file %s; found none".formatted(input.location()), e);
        } catch (RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw MissingDataException.unlessOutOfReach("could not open " + input.location(), e);
        }
    }

    /** Reads the footer and these fields, for a reader that will open the file by itself. */
    public static void check(InputFile input, List<FileField> fields) {
        Set<Integer> wanted = fields.stream().map(FileField::id).collect(toSet());
        try (CheckedFile file = open(input)) {
            if (file.parts.isEmpty()) {
                file.checkForeign(wanted);
                return;
            }
            // The tail comes last, and was checked on opening.
            file.parts.pollLastEntry();
            List<List<Part>> stretches = List.copyOf(file.parts.values().stream()
                    .filter(part -> part.mattersTo(wanted))
                    .collect(Collectors.groupingBy(part -> part.start() / STRETCH_BYTES))
                    .values());
            if (file.signed != null) {
                stretches.stream().flatMap(List::stream).forEach(file::requireSigned);
                return;
            }
            if (stretches.size() == 1) {
                stretches.get(0).forEach(file::checkInPieces);
                return;
            }
            stretches.parallelStream().forEach(stretch -> {
                try (CheckedFile own = withoutParts(input)) {
                    stretch.forEach(own::checkInPieces);
                }
            });
        }
    }

    /** Where those of the file's bytes are that a reader of these fields needs, in order. */
    List<Span> spansOf(List<FileField> fields) {
        return parts.isEmpty()
                ? List.of(new Span(0, length))
                : partsOf(fields).stream()
                        .map(part -> new Span(part.start(), part.start() + part.length()))
                        .toList();
    }

    List<Part> partsOf(List<FileField> fields) {
        Set<Integer> wanted = fields.stream().map(FileField::id).collect(toSet());
        return parts.values().stream().filter(part -> part.mattersTo(wanted)).toList();
    }

    /** As {@link #spansOf}, but it leaves out the other fields of any file. */
    List<Span> spansOfOnly(List<FileField> fields) {
        if (!parts.isEmpty()) {
            return spansOf(fields);
        }
        List<Span> spans = new ArrayList<>(List.of(new Span(0, ParquetFooter.MAGIC_BYTES)));
        foreign()
                .chunksOf(fields.stream().map(FileField::id).collect(toSet()))
                .forEach(chunk -> spans.add(new Span(chunk.start(), chunk.end())));
        spans.add(new Span(footer().start(), length));
        return spans;
    }

    String path() {
        return path;
    }

    public ParquetFooter footer() {
        try {
            return ParquetFooter.read(parts.isEmpty() ? this::readUnchecked : this::read, length, new HeapBudget(path));
        } catch (IOException e) {
            throw MissingDataException.unlessOutOfReach("could not read the footer of " + path, e);
        }
    }

    /** What a trusted writer has signed with the tail that was read on opening. From then on, only bytes that it signed are handed out. */
    Optional<Signatures.Verified> verify(Signatures.Verifier verifier) {
        // No other part may have supplied the footer.
        signed = tailBytes.length == 0 || parts.lastKey() != length - tailBytes.length
                ? null
                : Signatures.in(tailBytes, verifier).orElse(null);
        loaded = null;
        return Optional.ofNullable(signed);
    }

    /** Those that were signed for the parts which begin in a stretch, in order. There are none unless the file has been verified. */
    List<ByteBuffer> signedDigestsOf(long start, long count) {
        return signed == null
                ? List.of()
                : List.copyOf(signed.digests().subMap(start, start + count).values());
    }

    CheckedFile needing(Map<Integer, Conversion> needed) {
        conversions = needed;
        return this;
    }

    @Override
    public Map<Integer, Conversion> conversions() {
        return conversions;
    }

    @Override
    public long length() {
        return length;
    }

    @Override
    public void read(long position, byte[] into, int offset, int count) {
        Objects.checkFromIndexSize(position, count, length);
        if (parts.isEmpty()) {
            try {
                foreign().read(position, into, offset, count);
            } catch (IOException e) {
                throw damaged(e);
            }
            return;
        }
        int done = 0;
        while (done < count) {
            Part part = requireNonNull(parts.floorEntry(position + done)).getValue();
            if (part.length() > Checksums.MAX_PART_BYTES && signed == null) {
                checkInPieces(part).forEach(piece -> parts.put(piece.start(), piece));
                continue;
            }
            if (position + done >= part.start() + part.length() || part.length() > Checksums.MAX_PART_BYTES) {
                throw new MissingDataException(DAMAGED.formatted(path));
            }
            load(part);
            int skipped = (int) (position + done - part.start());
            int step = Math.min(count - done, part.length() - skipped);
            System.arraycopy(buffer, skipped, into, offset + done, step);
            done += step;
        }
    }

    @Override
    public void close() {
        try {
            in.close();
        } catch (IOException e) {
            throw MissingDataException.unlessOutOfReach("could not close " + path, e);
        }
    }

    ForeignPages foreign() {
        try {
            if (foreign == null) {
                foreign = new ForeignPages(path, this::readUnchecked, footer());
            }
            return foreign;
        } catch (IOException e) {
            throw damaged(e);
        }
    }

    private void checkForeign(Set<Integer> fields) {
        try {
            for (ForeignPages.Chunk chunk : foreign().chunksOf(fields)) {
                foreign().check(chunk);
            }
        } catch (IOException e) {
            throw damaged(e);
        }
    }

    private MissingDataException damaged(IOException cause) {
        return new MissingDataException(DAMAGED.formatted(path), cause);
    }

    private void learnParts(Part tail) {
        if (tail.length() > length) {
            throw new MissingDataException(DAMAGED.formatted(path));
        }
        // The file's name gives this length, and anybody may have chosen that name.
        HeapBudget budget = new HeapBudget(path);
        budget.take(tail.length());
        load(tail);
        tailBytes = tail.length() <= Checksums.MAX_PART_BYTES ? Arrays.copyOf(buffer, tail.length()) : tailBytes;
        Checksums.partsIn(buffer, budget).forEach(part -> parts.put(part.start(), part));
        parts.put(tail.start(), tail);
    }

    /**
     * Checks a part without holding it, since earlier releases wrote parts of any length. The pieces that it returns vouch for the
     * same bytes, and each is short enough to load.
     */
    private List<Part> checkInPieces(Part part) {
        List<Part> pieces = new ArrayList<>();
        byte[] bytes = new byte[Math.min(CHECK_BUFFER_BYTES, part.length())];
        CRC32C whole = new CRC32C();
        long end = part.start() + part.length();
        for (long start = part.start(); start < end; start += Checksums.MAX_PART_BYTES) {
            int pieceLength = (int) Math.min(Checksums.MAX_PART_BYTES, end - start);
            CRC32C piece = new CRC32C();
            for (int done = 0; done < pieceLength; done += bytes.length) {
                int count = Math.min(bytes.length, pieceLength - done);
                readUnchecked(start + done, bytes, 0, count);
                whole.update(bytes, 0, count);
                piece.update(bytes, 0, count);
            }
            pieces.add(new Part(part.field(), start, pieceLength, (int) piece.getValue()));
        }
        if ((int) whole.getValue() != part.checksum()) {
            throw new MissingDataException(DAMAGED.formatted(path));
        }
        return pieces;
    }

    private void requireSigned(Part part) {
        if (part.length() < 0 || part.length() > Checksums.MAX_PART_BYTES) {
            throw new MissingDataException(DAMAGED.formatted(path));
        }
        load(part);
    }

    private void load(Part part) {
        if (part.equals(loaded)) {
            return;
        }
        loaded = null;
        if (buffer.length < part.length()) {
            buffer = new byte[part.length()];
        }
        if (signed != null && part.start() == length - tailBytes.length) {
            System.arraycopy(tailBytes, 0, buffer, 0, tailBytes.length);
            loaded = part;
            return;
        }
        readUnchecked(part.start(), buffer, 0, part.length());
        if (Checksums.of(buffer, part.length()) != part.checksum()
                || (signed != null && !signed.has(part, buffer, 0))) {
            throw new MissingDataException(DAMAGED.formatted(path));
        }
        loaded = part;
    }

    void readUnchecked(long position, byte[] into, int offset, int count) {
        try {
            in.seek(position);
            IOUtil.readFully(in, into, offset, count);
        } catch (IOException | RuntimeException e) {
            throw MissingDataException.unlessOutOfReach("could not read " + path, e);
        }
    }
}
