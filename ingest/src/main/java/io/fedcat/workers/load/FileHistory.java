package io.fedcat.workers.load;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.schema.Schema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table's loads as they are noted from format level 14 on, with one entry for each file, and which of an input's files those are. */
final class FileHistory {
    /** The surer likeness comes first, since equal files must each get an entry of their own. */
    private static final List<Function<KnownFile, String>> LIKENESSES =
            List.of(file -> file.byValues() + file.byNames(), KnownFile::byNames, KnownFile::byValues);

    private static final List<Function<FileIdentity, String>> SAME_FILE =
            List.of(FileIdentity::text, FileIdentity::node, FileIdentity::path);

    /**
     * @param whole the oldest first
     * @param begun those that are loaded in part
     * @param waiting those that a load is yet to add, though it has added an equal one
     */
    record Says(
            List<KnownFile> whole,
            @Omittable List<Begun> begun,
            @Omittable List<KnownFile> waiting) {
        int size() {
            return whole.size() + begun.size() + waiting.size();
        }
    }

    /** @param place as in {@link LoadedFile#place}, or empty once the user has dealt with its rows */
    record Begun(KnownFile beginning, String place) {}

    private enum State {
        WHOLE,
        BEGUN,
        WAITING
    }

    /** Equal files have equal entries, so each is known by its identity. */
    private static final class Entry {
        private final State state;
        private final KnownFile file;
        private String place;

        Entry(State state, KnownFile file, String place) {
            this.state = state;
            this.file = file;
            this.place = place;
        }
    }

    /** @param sections how many of the file's the entry covers */
    private record Match(Entry entry, int sections) {}

    private final Set<Entry> entries = new LinkedHashSet<>();
    /** Those of {@link HistoryPages}, which never change. */
    private final Set<Entry> paged = new LinkedHashSet<>();

    /** The digests of the files that this load counts as loaded, wholly. */
    private final Set<String> loaded = new HashSet<>();

    private final Set<Entry> taken = new HashSet<>();
    private final Map<LoadedFile, Match> matches = new HashMap<>();
    private final @Nullable String again;

    /** For each file of the input, as it would be known after each of its sections. */
    private final Map<LoadedFile, List<KnownFile>> input = new LinkedHashMap<>();

    /** @param older the files of the pages, the newest first */
    FileHistory(Says says, Stream<KnownFile> older, List<Section> sections, Schema schema, Load.Options options) {
        this.again = options.again();
        says.waiting().forEach(file -> entries.add(new Entry(State.WAITING, file, "")));
        says.whole().forEach(file -> entries.add(new Entry(State.WHOLE, file, "")));
        says.begun().forEach(file -> entries.add(new Entry(State.BEGUN, file.beginning(), file.place())));
        sections.forEach(section ->
                input.computeIfAbsent(section.file(), file -> new ArrayList<>()).add(KnownFile.of(section, schema)));
        Set<String> wanted = input.keySet().stream()
                .map(this::wholeOf)
                .flatMap(FileHistory::digestsOf)
                .collect(Collectors.toSet());
        older.filter(file -> digestsOf(file).anyMatch(wanted::contains))
                .forEach(file -> paged.add(new Entry(State.WHOLE, file, "")));
        entriesOf(State.WHOLE, true).flatMap(entry -> digestsOf(entry.file)).forEach(loaded::add);
        for (boolean counts : List.of(true, false)) {
            for (State state : State.values()) {
                matchSameFiles(entriesOf(state, counts)
                        .filter(entry -> entry.file.identity() != null)
                        .toList());
            }
            // Any equal file may finish an unfinished one, since that skips no row which the table lacks.
            boolean skipsCopies = counts && options.copies() == Load.Copies.SKIP;
            for (State state : State.values()) {
                List<Entry> some = entriesOf(state, counts)
                        .filter(entry -> state != State.WHOLE || skipsCopies || entry.file.identity() == null)
                        .toList();
                LIKENESSES.forEach(likeness -> match(some, likeness));
            }
        }
    }

    /** Whether it, or a file that gives the same rows, is loaded. */
    boolean equalsALoadedOne(LoadedFile file) {
        return digestsOf(wholeOf(file)).anyMatch(loaded::contains);
    }

    /** How many of a file's sections are loaded. */
    int doneOf(LoadedFile file) {
        return counting(file).map(Match::sections).orElse(0);
    }

    /** Whether this load, in an earlier commit or run, has taken the file on. */
    boolean knows(LoadedFile file) {
        return counting(file).isPresent();
    }

    /** Whether a load under any name has taken the file on. */
    boolean hasEntryOf(LoadedFile file) {
        return matches.containsKey(file);
    }

    /** It is equal for files that give the same rows. */
    String rowsOf(LoadedFile file) {
        return wholeOf(file).byValues();
    }

    /** The places of the files that are loaded in part, and that no file of the input begins like. */
    List<String> abandoned() {
        return unmatchedBeginnings()
                .filter(entry -> entry.file.countsUnder(again))
                .map(entry -> entry.place)
                .toList();
    }

    /** Ends the doubt about such files. Their entries stay, since their load may only be slow. */
    void giveUp(Predicate<String> places) {
        unmatchedBeginnings().filter(entry -> places.test(entry.place)).forEach(entry -> entry.place = "");
    }

    /** Notes how many of a file's sections are loaded, in the newest entry. */
    void set(LoadedFile file, int done) {
        List<KnownFile> known = requireNonNull(input.get(file));
        Match earlier = matches.get(file);
        if (earlier != null) {
            boolean isACopy =
                    earlier.entry().state == State.WHOLE && earlier.entry().file.isOtherThan(wholeOf(file));
            // A copy was only skipped, and may yet be loaded.
            if (isACopy || (paged.contains(earlier.entry()) && knows(file))) {
                return;
            }
            entries.remove(earlier.entry());
        }
        State state = done == 0 ? State.WAITING : done == known.size() ? State.WHOLE : State.BEGUN;
        KnownFile now = done == 0 ? wholeOf(file) : known.get(done - 1);
        entries.add(new Entry(state, now.after(earlier == null ? null : earlier.entry().file, again), file.place()));
    }

    Says says() {
        return saysOf(entries, file -> file.withNewestNames(HistoryPages.MOST_NAMES));
    }

    /** As below format level 15: the newest so many, with twice as many names among them. */
    Says newest(int most) {
        List<Entry> newest =
                entries.stream().skip(Math.max(0, entries.size() - most)).toList();
        int names = IntStream.iterate(2 * most, each -> each / 2)
                .filter(each -> newest.stream()
                                .mapToLong(entry ->
                                        Math.min(each, entry.file.again().size()))
                                .sum()
                        <= 2L * most)
                .findFirst()
                .orElseThrow();
        return saysOf(newest, file -> file.withNewestNames(names).withoutIdentity());
    }

    private static Says saysOf(Collection<Entry> entries, UnaryOperator<KnownFile> shortened) {
        Says says = new Says(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (Entry entry : entries) {
            KnownFile file = shortened.apply(entry.file);
            switch (entry.state) {
                case WHOLE -> says.whole().add(file);
                case BEGUN -> says.begun().add(new Begun(file, entry.place));
                case WAITING -> says.waiting().add(file);
            }
        }
        return says;
    }

    private static Stream<String> digestsOf(KnownFile file) {
        return Stream.of("values " + file.byValues(), "names " + file.byNames());
    }

    private Stream<Entry> entriesOf(State state, boolean counts) {
        return Stream.concat(entries.stream(), paged.stream())
                .filter(entry -> entry.state == state && entry.file.countsUnder(again) == counts);
    }

    private void matchSameFiles(List<Entry> some) {
        for (Function<FileIdentity, String> same : SAME_FILE) {
            LIKENESSES.forEach(likeness ->
                    match(some, file -> likeness.apply(file) + same.apply(requireNonNull(file.identity()))));
        }
    }

    /** @param some entries of one state */
    private void match(List<Entry> some, Function<KnownFile, String> likeness) {
        Map<String, Deque<Entry>> free = some.stream()
                .filter(entry -> !taken.contains(entry))
                .collect(Collectors.groupingBy(
                        entry -> likeness.apply(entry.file), Collectors.toCollection(ArrayDeque::new)));
        if (free.isEmpty()) {
            return;
        }
        State state = some.get(0).state;
        input.forEach((file, known) -> {
            int least = state == State.BEGUN ? 1 : known.size();
            for (int sections = known.size(); sections >= least && !matches.containsKey(file); sections--) {
                Deque<Entry> alike = free.get(likeness.apply(known.get(sections - 1)));
                if (alike != null && !alike.isEmpty()) {
                    taken.add(alike.getFirst());
                    matches.put(file, new Match(alike.removeFirst(), state == State.WAITING ? 0 : sections));
                }
            }
        });
    }

    private Optional<Match> counting(LoadedFile file) {
        return Optional.ofNullable(matches.get(file))
                .filter(match -> match.entry().file.countsUnder(again));
    }

    private Stream<Entry> unmatchedBeginnings() {
        return entries.stream().filter(entry -> entry.state == State.BEGUN && !taken.contains(entry));
    }

    private KnownFile wholeOf(LoadedFile file) {
        List<KnownFile> known = requireNonNull(input.get(file));
        return known.get(known.size() - 1);
    }
}
