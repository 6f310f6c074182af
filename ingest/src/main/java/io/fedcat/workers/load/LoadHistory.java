package io.fedcat.workers.load;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.SetProgress;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.ProgressList;
import io.fedcat.model.schema.Schema;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.Note;
import io.fedcat.workers.turn.TableClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The note in which a table remembers the files that it has been given, and what that leaves of one input. It changes in the commit that adds
 * their rows, and stays after a load has ended, so it also covers one that was killed between its last commit and its exit.
 */
public final class LoadHistory {
    public static final String ID = "fedcat-load";
    /** What the note said when a salvage gave files up. Nothing tells which of those loads still have their rows. */
    private static final String IN_DOUBT = ID + ":salvaged";

    /** In one load, and below format level 15 in all. */
    static final int REMEMBERED = 20_000;

    /**
     * @param loaded the digests of a {@link SectionHistory}, the oldest first
     * @param unfinished the places of its files that are loaded only in part, by the digests of their last such sections
     * @param files a release that does not know these fails to read the note, and so loads nothing twice
     * @param nextPage the number of the next of the {@link HistoryPages}, or 0 below format level 15. It keeps earlier releases out likewise.
     */
    record Says(
            List<String> loaded,
            Map<String, String> unfinished,
            @Omittable FileHistory.@Nullable Says files,
            @Omittable int nextPage) {}

    private final Note note;
    private final Load.Options options;
    private final Schema schema;
    private final boolean notesFiles;
    private final boolean hasPages;
    private final HistoryPages pages;
    private final SectionHistory sections;
    private final FileHistory files;
    private final Map<LoadedFile, List<Section>> input;

    /** The new files that equal a loaded one, each with what that one is called. */
    private final Map<LoadedFile, String> copies = new LinkedHashMap<>();

    private LoadHistory(
            String id,
            ProgressList notes,
            FormatLevel level,
            WorkerContext context,
            List<Section> all,
            Schema schema,
            Load.Options options) {
        Says says =
                notes.find(id).map(entry -> parse(entry, Says.class)).orElse(new Says(List.of(), Map.of(), null, 0));
        this.note = Note.in(notes, id, context);
        this.options = options;
        this.schema = schema;
        this.notesFiles = says.files() != null || level.has(FormatLevel.LEVEL_14);
        this.hasPages = says.nextPage() > 0 || level.has(FormatLevel.LEVEL_15);
        this.pages = new HistoryPages(context, notes, Math.max(0, says.nextPage() - 1));
        this.sections = new SectionHistory(says.loaded(), says.unfinished(), all, schema, options.again());
        this.files = new FileHistory(
                Objects.requireNonNullElse(says.files(), new FileHistory.Says(List.of(), List.of(), List.of())),
                pages.files(),
                all,
                schema,
                options);
        this.input =
                all.stream().collect(Collectors.groupingBy(Section::file, LinkedHashMap::new, Collectors.toList()));
        Map<String, LoadedFile> known = new HashMap<>();
        input.keySet().stream().filter(this::isKnown).forEach(file -> known.putIfAbsent(files.rowsOf(file), file));
        // A new name after --again brings the loaded files in once more, but not the copies that lie beside them.
        SectionHistory unnamed = options.again() == null
                ? sections
                : new SectionHistory(says.loaded(), says.unfinished(), all, schema, null);
        Predicate<LoadedFile> wasLoaded =
                file -> files.hasEntryOf(file) || unnamed.doneOf(requireNonNull(input.get(file))) > 0;
        Map<String, LoadedFile> earlier = new HashMap<>();
        input.keySet().stream().filter(wasLoaded).forEach(file -> earlier.putIfAbsent(files.rowsOf(file), file));
        for (LoadedFile file : input.keySet()) {
            String rows = files.rowsOf(file);
            LoadedFile original = known.getOrDefault(rows, wasLoaded.test(file) ? null : earlier.get(rows));
            if ((original != null || files.equalsALoadedOne(file))
                    && !isKnown(file)
                    && options.copies() != Load.Copies.LOAD) {
                copies.put(
                        file,
                        original == null ? "another file" : original.path().toString());
            }
        }
    }

    static LoadHistory read(WorkerContext context, List<Section> input, Schema schema, Load.Options options) {
        TableClient catalog = new TableClient(context);
        ProgressList notes = catalog.progress();
        FormatLevel level = catalog.level();
        if (notes.find(IN_DOUBT).isPresent()) {
            LoadHistory doubted = new LoadHistory(IN_DOUBT, notes, level, context, input, schema, options);
            doubted.input.keySet().stream()
                    .filter(file -> doubted.doneOf(file) > 0 || doubted.copies.containsKey(file))
                    .findFirst()
                    .ifPresent(file -> {
                        throw ErrorCode.PROGRESS_CHANGED.exception(
                                "expected to know whether the table has the rows of %s; found that it was loaded before a salvage gave files up. If its rows are gone, load it with --again NAME. Once the table has all that it should, run: fedcat ingest %s --forget %s < /dev/null",
                                file.path(), context.table(), IN_DOUBT);
                    });
        }
        return new LoadHistory(ID, notes, level, context, input, schema, options);
    }

    /** For the commit of a salvage that gives files up. */
    public static Optional<SetProgress> doubting(WorkerContext context) {
        ProgressList notes = new TableClient(context).progress();
        return notes.find(ID)
                .flatMap(entry -> Note.parse(entry.note(), Says.class))
                .map(says -> Note.in(notes, IN_DOUBT, context).change(says));
    }

    static <T> T parse(ProgressList.Entry entry, Class<T> type) {
        return Note.parse(entry.note(), type)
                .orElseThrow(() -> ErrorCode.PROGRESS_CHANGED.exception(
                        "expected the note '%s' to list the files that were loaded; found another text. If a later release has loaded this table, upgrade this client",
                        entry.id()));
    }

    /**
     * The sections that are still to be loaded, in order.
     *
     * @throws io.fedcat.model.error.CatalogException if that cannot be known
     */
    List<Section> left() {
        copies.forEach((copy, original) -> {
            if (options.copies() == Load.Copies.REFUSE && copy.hasRows(schema)) {
                throw ErrorCode.PROGRESS_CHANGED.exception(
                        "expected each new file to differ from the loaded ones; found that %s equals %s, and one of them was loaded before. Add --copies skip if it is a copy, or --copies load if its rows are meant once more",
                        copy.path(), original);
            }
        });
        List<String> abandoned = new ArrayList<>(files.abandoned());
        if (options.again() == null) {
            abandoned.addAll(sections.abandoned());
        }
        // Mending a file must not double the rows that it has already given.
        abandoned.stream().filter(this::mayBeMended).findFirst().ifPresent(place -> {
            throw ErrorCode.PROGRESS_CHANGED.exception(
                    "expected %s to begin as it did when its first rows were loaded; found it changed there, or gone. Undo that, or delete those rows and load the new file alone, with a new name after --again",
                    place.equals(LoadedFile.PIPE) ? "the input from a pipe" : place);
        });
        List<Section> left = input.entrySet().stream()
                .filter(file -> !copies.containsKey(file.getKey()))
                .flatMap(file -> file.getValue().stream().skip(doneOf(file.getKey())))
                .toList();
        if (!left.isEmpty()) {
            pages.requireRoom();
        }
        return left;
    }

    /**
     * It may be called once. All the input's files become the newest, so that none is forgotten while the user still names it.
     *
     * @param added the first of those that are {@link #left}
     */
    List<SetProgress> adding(List<Section> added) {
        sections.giveUp(this::mayBeMended);
        if (!notesFiles) {
            added.forEach(sections::add);
            return List.of(note.change(new Says(sections.loaded(REMEMBERED), sections.unfinished(), null, 0)));
        }
        files.giveUp(this::mayBeMended);
        Map<LoadedFile, Long> counts =
                added.stream().collect(Collectors.groupingBy(Section::file, Collectors.counting()));
        Set<String> addedRows = counts.keySet().stream().map(files::rowsOf).collect(Collectors.toSet());
        for (LoadedFile file : input.keySet()) {
            if (files.knows(file) || (addedRows.contains(files.rowsOf(file)) && !copies.containsKey(file))) {
                files.set(file, doneOf(file) + counts.getOrDefault(file, 0L).intValue());
            }
        }
        counts.keySet().forEach(sections::forgetBeginningOf);
        if (!hasPages) {
            FileHistory.Says says = files.newest(REMEMBERED);
            return List.of(
                    note.change(new Says(sections.loaded(REMEMBERED - says.size()), sections.unfinished(), says, 0)));
        }
        FileHistory.Says all = files.says();
        List<KnownFile> whole = new ArrayList<>(all.whole());
        List<SetProgress> changes = new ArrayList<>(pages.takeFrom(whole));
        changes.add(note.change(new Says(
                sections.loaded(REMEMBERED),
                sections.unfinished(),
                new FileHistory.Says(whole, all.begun(), all.waiting()),
                pages.last() + 1)));
        return changes;
    }

    /** Whether a new file of the input may be another version of the one that was there. A writer may give that a new name. */
    private boolean mayBeMended(String place) {
        boolean isGone = Path.of(place).isAbsolute() && !Files.exists(Path.of(place));
        return input.keySet().stream()
                .filter(file -> !isKnown(file))
                .map(LoadedFile::place)
                .anyMatch(own -> own.equals(place)
                        || (isGone
                                && Objects.equals(
                                        Path.of(own).getParent(), Path.of(place).getParent())));
    }

    private boolean isKnown(LoadedFile file) {
        return files.knows(file) || doneOf(file) > 0;
    }

    private int doneOf(LoadedFile file) {
        return files.knows(file) ? files.doneOf(file) : sections.doneOf(requireNonNull(input.get(file)));
    }
}
