package io.fedcat.workers.correct;

import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The long-running corrector. It applies the {@code *.jsonl} files that appear in a directory, in the order of their
 * names and each as one commit, and moves them to {@code done} or {@code rejected}. One that dies between the two
 * leaves the file to be applied again, which changes nothing. A file must appear whole, and under a new name.
 */
public final class Inbox extends Worker {
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final Set<ErrorCode> FAULTS_OF_THE_FILE =
            EnumSet.of(ErrorCode.MALFORMED, ErrorCode.TOO_LARGE, ErrorCode.UNKNOWN_COLUMN);

    private final Corrector corrector;
    private final Path directory;

    public Inbox(WorkerContext context, String source, Path directory) {
        super(context, PAUSE);
        this.corrector = new Corrector(context, source);
        this.directory = directory;
    }

    @Override
    public boolean round() {
        try {
            Optional<Path> file = first();
            if (file.isPresent()) {
                process(file.get());
            }
            return file.isPresent();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Optional<Path> first() throws IOException {
        try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
            return files.filter(file -> file.toString().endsWith(".jsonl")).min(Comparator.naturalOrder());
        }
    }

    private void process(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            List<Correction> missed = corrector.apply(Correction.readAll(input), () -> requireWaiting(file));
            List<String> lines = missed.stream()
                    .map(correction -> new String(Json.write(correction), StandardCharsets.UTF_8))
                    .toList();
            retire(file, "done", ".missed", lines);
        } catch (NoSuchFileException | AlreadyAppliedException e) {
            // Another corrector has seen to it.
        } catch (CatalogException e) {
            if (!FAULTS_OF_THE_FILE.contains(e.code())) {
                throw e;
            }
            retire(file, "rejected", ".error", List.of(e.problem().toString()));
            context.reportFailure(
                    e.code().exception("rejected %s: %s", file, e.problem().message()));
        }
    }

    /** A corrector that was frozen must not apply its file on top of the later ones that its successor has applied. */
    private static void requireWaiting(Path file) {
        if (!Files.exists(file)) {
            throw new AlreadyAppliedException();
        }
    }

    /** The note goes first, so that no file is moved without it. */
    private void retire(Path file, String folder, String noteSuffix, List<String> note) throws IOException {
        Path retired = Files.createDirectories(directory.resolve(folder)).resolve(file.getFileName());
        if (!note.isEmpty() && Files.exists(file)) {
            Files.write(retired.resolveSibling(file.getFileName() + noteSuffix), note);
        }
        try {
            Files.move(file, retired, StandardCopyOption.ATOMIC_MOVE);
        } catch (NoSuchFileException e) {
            // Another corrector has moved it.
        }
    }

    private static final class AlreadyAppliedException extends RuntimeException {}
}
