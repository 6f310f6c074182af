package io.fedcat.stores.parquet;

import static java.util.stream.Collectors.toSet;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.stores.parquet.Checksums.Part;
import io.fedcat.stores.parquet.bounded.HeapBudget;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.zip.CRC32C;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.IOUtil;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.RangeReadable;
import org.apache.iceberg.io.SeekableInputStream;

/**
 * Adds to a local copy those parts of one of fedcat's files that it lacks. On S3 each request takes tens of milliseconds, so a small file is
 * fetched in one, and a large one in several at once. Only parts that have passed their {@link Checksums} are written.
 */
final class SparseCopy {
    /** A request takes as long as receiving about this much. */
    private static final int SMALL_FILE_BYTES = 3 << 20;

    private static final int MAX_GAP_BYTES = 128 << 10;

    /** Requests that run beside their callers' own, in the whole process. Their buffers take at most an eighth of the heap. */
    private static final Semaphore FURTHER_REQUESTS =
            new Semaphore((int) Math.min(32, Runtime.getRuntime().maxMemory() / 8 / Checksums.MAX_PART_BYTES));

    private static final ExecutorService REQUESTS = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "copy-parts");
        thread.setDaemon(true);
        return thread;
    });

    private final InputFile original;
    private final RandomAccessFile copy;

    /** The file's last bytes, as far as they have been fetched along with its tail. */
    private byte[] end = new byte[0];

    private Optional<Signatures.Verified> signed = Optional.empty();

    private SparseCopy(InputFile original, RandomAccessFile copy) {
        this.original = original;
        this.copy = copy;
    }

    /** Returns false for a file without checksums, or with the overlong parts of an earlier release. */
    static boolean tryFill(InputFile original, List<FileField> fields, Path into) throws IOException {
        Optional<Part> tail = Checksums.tailOf(original.location(), original.getLength());
        if (tail.isEmpty() || tail.get().length() > original.getLength()) {
            return false;
        }
        try (RandomAccessFile copy = new RandomAccessFile(into.toFile(), "rw")) {
            return new SparseCopy(original, copy)
                    .fill(tail.get(), fields.stream().map(FileField::id).collect(toSet()));
        }
    }

    private boolean fill(Part tail, Set<Integer> fields) throws IOException {
        // The file's name gives this length, and anybody may have chosen that name.
        HeapBudget budget = new HeapBudget(original.location());
        budget.take(tail.length());
        boolean isNew = !has(tail);
        long from = original.getLength() <= SMALL_FILE_BYTES ? 0 : tail.start();
        end = isNew ? fetch(from, original.getLength()) : end;
        byte[] listing = isNew ? Arrays.copyOfRange(end, end.length - tail.length(), end.length) : read(tail);
        if (!matches(tail, listing, 0)) {
            if (isNew) {
                throw damaged();
            }
            return false;
        }
        Optional<Signatures.Verified> verified = SignedFileIO.verifierOf(original)
                .map(own -> Signatures.in(listing, own).orElseThrow(this::damaged));
        if (isNew) {
            write(tail, end, from);
            copy.setLength(original.getLength());
        }
        signed = verified;
        List<Part> missing = new ArrayList<>();
        for (Part part : Checksums.partsIn(listing, budget)) {
            if (part.length() > Checksums.MAX_PART_BYTES || part.start() + part.length() > tail.start()) {
                return false;
            }
            if (part.mattersTo(fields) && (isNew || !has(part))) {
                missing.add(part);
            }
        }
        if (end.length == original.getLength()) {
            missing.forEach(part -> write(part, end, 0));
        } else {
            fetchAll(requestsFor(missing));
        }
        return true;
    }

    private List<List<Part>> requestsFor(List<Part> parts) {
        int maxGap = original.getLength() <= SMALL_FILE_BYTES ? SMALL_FILE_BYTES : MAX_GAP_BYTES;
        List<List<Part>> requests = new ArrayList<>();
        List<Part> last = List.of();
        for (Part part : parts) {
            if (last.isEmpty()
                    || part.start() - endOf(last) > maxGap
                    || part.start() + part.length() - last.get(0).start() > Checksums.MAX_PART_BYTES) {
                last = new ArrayList<>();
                requests.add(last);
            }
            last.add(part);
        }
        return requests;
    }

    /** Nothing writes to the copy once this has returned or thrown. */
    private void fetchAll(List<List<Part>> requests) {
        Queue<List<Part>> waiting = new ArrayDeque<>(requests);
        List<CompletableFuture<Void>> others = new ArrayList<>();
        while (others.size() < requests.size() - 1 && FURTHER_REQUESTS.tryAcquire()) {
            others.add(CompletableFuture.runAsync(() -> fetchFrom(waiting), REQUESTS)
                    .whenComplete((done, failure) -> FURTHER_REQUESTS.release()));
        }
        others.add(CompletableFuture.runAsync(() -> fetchFrom(waiting), Runnable::run));
        try {
            CompletableFuture.allOf(others.toArray(CompletableFuture<?>[]::new)).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private void fetchFrom(Queue<List<Part>> waiting) {
        while (true) {
            List<Part> parts;
            synchronized (this) {
                parts = waiting.poll();
            }
            if (parts == null) {
                return;
            }
            long from = parts.get(0).start();
            byte[] bytes = fetch(from, endOf(parts));
            parts.forEach(part -> write(part, bytes, from));
        }
    }

    private byte[] fetch(long from, long to) {
        byte[] bytes = new byte[Math.toIntExact(to - from)];
        try (SeekableInputStream in = original.newStream()) {
            if (in instanceof RangeReadable ranges && bytes.length > 0) {
                ranges.readFully(from, bytes);
            } else {
                in.seek(from);
                IOUtil.readFully(in, bytes, 0, bytes.length);
            }
            return bytes;
        } catch (NotFoundException e) {
            throw MissingDataException.unlessOutOfReach(
                    "expected the file %s; found none".formatted(original.location()), e);
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw MissingDataException.unlessOutOfReach("could not read " + original.location(), e);
        }
    }

    /** @param bytes those of the original from this position on */
    private void write(Part part, byte[] bytes, long position) {
        int offset = (int) (part.start() - position);
        if (!matches(part, bytes, offset) || !signed.stream().allMatch(file -> file.has(part, bytes, offset))) {
            throw damaged();
        }
        synchronized (this) {
            try {
                copy.seek(part.start());
                copy.write(bytes, offset, part.length());
            } catch (IOException e) {
                throw new StoreException("could not write a copy of " + original.location(), e);
            }
        }
    }

    private MissingDataException damaged() {
        return new MissingDataException(CheckedFile.DAMAGED.formatted(original.location()));
    }

    private boolean has(Part part) throws IOException {
        return copy.length() == original.getLength() && matches(part, read(part), 0);
    }

    private byte[] read(Part part) throws IOException {
        byte[] bytes = new byte[part.length()];
        copy.seek(part.start());
        copy.readFully(bytes);
        return bytes;
    }

    private static boolean matches(Part part, byte[] bytes, int offset) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, part.length());
        return (int) checksum.getValue() == part.checksum();
    }

    private static long endOf(List<Part> parts) {
        Part last = parts.get(parts.size() - 1);
        return last.start() + last.length();
    }
}
