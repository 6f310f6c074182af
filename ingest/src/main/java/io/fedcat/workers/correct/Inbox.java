package io.fedcat.workers.correct;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.DiskFiles;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.Change;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.ProgressList;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.Note;
import io.fedcat.workers.turn.TableClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * The long-running corrector. It applies the {@code *.jsonl} files that appear in a directory, in the order of their
 * names and each as one commit, and moves them to {@code done} or {@code rejected}. A file must appear whole, and under a
 * new name.
 *
 * <p>Each file takes effect once. Its commit also sets the inbox's note, which names the file and its outcome, and is
 * emptied only after the file has been moved. A file is chosen only under an empty note. So a successor finishes the move
 * and applies nothing again, and the commit of a corrector that was frozen is refused.
 */
public final class Inbox extends Worker {
    /** What the id of an inbox's note begins with. */
    public static final String NOTE_PREFIX = "inbox-";

    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final Set<ErrorCode> FAULTS_OF_THE_FILE =
            EnumSet.of(ErrorCode.MALFORMED, ErrorCode.TOO_LARGE, ErrorCode.UNKNOWN_COLUMN);

    /** A file is one commit, so its corrections are in the heap all at once. */
    private static final int MAX_FILE_KIB =
            (int) Math.min(1 << 20, (Runtime.getRuntime().maxMemory() / 8) >> 10);

    /** Files of up to this size never wait, so that a large one whose database is down holds up no ordinary correction. */
    private static final int SMALL_FILE_KIB = 1 << 10;

    /** The larger files of all the inboxes of a process share the room of one. */
    private static final Semaphore ROOM_KIB = new Semaphore(MAX_FILE_KIB);

    private final TableCorrector corrector;
    private final TableClient catalog;
    private final InboxDirectory directory;

    /** Spares the catalog a call in each round of an idle inbox. */
    private boolean leftEmpty;

    public Inbox(WorkerContext context, String source, Path directory) {
        super(context, PAUSE);
        this.corrector = new TableCorrector(context, source);
        this.catalog = new TableClient(context);
        this.directory = new InboxDirectory(directory);
    }

    @Override
    public boolean round() {
        try {
            if (directory.waiting().isEmpty() && (leftEmpty || !directory.hasId())) {
                return false;
            }
            leftEmpty = false;
            Note note = emptiedNote();
            // Only now, or the file could be one that another corrector applied before the note was read.
            List<Path> waiting = directory.waiting();
            boolean decided = !waiting.isEmpty() && decideIfThereIsRoom(waiting.get(0), note);
            leftEmpty = true;
            return decided;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (CatalogException e) {
            if (!Note.isLost(e)) {
                throw e;
            }
            // Another corrector got there first.
            return true;
        }
    }

    /** Reads the note, and moves the file that it names, if any. */
    private Note emptiedNote() throws IOException {
        String id = NOTE_PREFIX + directory.id();
        ProgressList notes = catalog.progress();
        Note note = Note.in(notes, id, context);
        if (note.tag() == 0) {
            return note.set(InboxNote.EMPTY);
        }
        InboxNote outcome = Note.parse(notes.find(id).orElseThrow().note(), InboxNote.class)
                .orElseThrow(() -> new StoreException(
                        ("expected the note '%s' to say which file of %s was applied last; found something else. Take any"
                                        + " file that was applied out of the inbox, and delete its .id")
                                .formatted(id, directory.path())));
        if (outcome.file() == null) {
            return note;
        }
        String folder = outcome.error() == null ? "done" : "rejected";
        for (Path file : directory.waiting()) {
            if (InboxDirectory.nameOf(file).equals(outcome.file())) {
                retire(file, folder, outcome);
            }
        }
        directory.sync(folder);
        return note.set(InboxNote.EMPTY);
    }

    private boolean decideIfThereIsRoom(Path file, Note empty) throws IOException {
        long kib = Disk.size(file) >> 10;
        int room = kib <= SMALL_FILE_KIB || kib > MAX_FILE_KIB ? 0 : (int) kib;
        if (!ROOM_KIB.tryAcquire(room)) {
            return false;
        }
        try {
            decide(file, empty);
            emptiedNote();
            return true;
        } finally {
            ROOM_KIB.release(room);
        }
    }

    private static void requireFitsHeap(Path file) {
        long kib = Disk.size(file) >> 10;
        if (kib > MAX_FILE_KIB) {
            throw ErrorCode.TOO_LARGE.exception(
                    "expected a file of at most %d KiB, which is an eighth of the corrector's heap or 1 GiB; found %d KiB. Split it, or raise -Xmx",
                    MAX_FILE_KIB, kib);
        }
    }

    /** Applies or rejects a file, and records which in the note. */
    private void decide(Path file, Note empty) throws IOException {
        String name = InboxDirectory.nameOf(file);
        try {
            String digest = InboxDirectory.digestOf(file);
            Function<BitSet, List<Change>> noting = missed -> {
                // The wait for a claim may have been long, and a user may have taken the file back.
                if (!DiskFiles.exists(file)) {
                    throw new WithdrawnException();
                }
                return List.of(empty.change(InboxNote.applied(name, digest, missed)));
            };
            try {
                requireFitsHeap(file);
                corrector.apply(read(file), noting);
            } catch (CatalogException e) {
                if (!FAULTS_OF_THE_FILE.contains(e.code())) {
                    throw e;
                }
                empty.set(InboxNote.rejected(name, digest, e.problem().toString()));
                context.reportFailure(
                        e.code().exception("rejected %s: %s", file, e.problem().message()));
            }
        } catch (NoSuchFileException | WithdrawnException gone) {
            // Another corrector has seen to it, or it was taken back.
        }
    }

    private void retire(Path file, String folder, InboxNote outcome) throws IOException {
        try {
            if (!InboxDirectory.digestOf(file).equals(outcome.digest())) {
                return;
            }
            String error = outcome.error();
            if (error == null) {
                directory.retire(file, folder, ".missed", missedLines(file, outcome.misses()));
            } else {
                directory.retire(file, folder, ".error", List.of(error));
            }
        } catch (NoSuchFileException e) {
            if (DiskFiles.exists(file)) {
                throw e;
            }
            // Another corrector has moved it.
        }
    }

    private static List<String> missedLines(Path file, BitSet missed) throws IOException {
        List<Correction> corrections = missed.isEmpty() ? List.of() : read(file);
        return missed.stream()
                .mapToObj(index -> new String(Json.write(corrections.get(index)), StandardCharsets.UTF_8))
                .toList();
    }

    private static List<Correction> read(Path file) throws IOException {
        try (InputStream input = DiskFiles.newInputStream(file)) {
            return Correction.readAll(input);
        }
    }

    private static final class WithdrawnException extends RuntimeException {}
}
