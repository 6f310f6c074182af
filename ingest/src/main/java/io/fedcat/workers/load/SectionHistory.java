package io.fedcat.workers.load;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.Limits;
import io.fedcat.model.schema.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A table's loads as they are noted below format level 14: each section has a digest, and has another for each {@code --again}. From that
 * level on it only shrinks, and still keeps its files from being loaded twice.
 */
final class SectionHistory {
    /** Each doubles a section's digests. */
    private static final int MOST_DIRECTORY_VALUES = 8;

    private final Set<String> loaded;
    private final Map<String, String> unfinished;
    private final List<Section> input;

    /** By any of which a section may have been loaded, and first that by which it would be. */
    private final IdentityHashMap<Section, List<String>> digests = new IdentityHashMap<>();

    /** The first two are as in {@link LoadHistory.Says}. */
    SectionHistory(
            List<String> loaded,
            Map<String, String> unfinished,
            List<Section> input,
            Schema schema,
            @Nullable String again) {
        this.loaded = new LinkedHashSet<>(loaded);
        this.unfinished = new TreeMap<>(unfinished);
        this.input = input;
        String salt = again == null ? "" : "/" + again;
        Map<String, Integer> copies = new HashMap<>();
        Map<String, Integer> earlierCopies = new HashMap<>();
        for (Section section : input) {
            SortedMap<String, Optional<String>> directories = section.file().directoryValues();
            Limits.atMost("directories of the form name=value above a file", directories.size(), MOST_DIRECTORY_VALUES);
            StringBuilder now = new StringBuilder(section.content());
            // Under an earlier schema, any of the directories may have given values.
            List<String> earlier = new ArrayList<>(List.of(section.content()));
            directories.forEach((name, value) -> {
                String directory = "/" + name + value.map("="::concat).orElse("");
                now.append(schema.find(name).isPresent() ? directory : "");
                earlier.addAll(
                        earlier.stream().map(others -> others + directory).toList());
            });
            List<String> own = new ArrayList<>(List.of(counted(now.toString(), copies, salt)));
            earlier.forEach(rows -> own.add(counted(rows, earlierCopies, salt)));
            digests.put(section, own);
        }
    }

    /** How many of a file's sections are loaded. Those that it shares with another file, which was finished, do not count. */
    int doneOf(List<Section> file) {
        for (int done = file.size(); done > 0; done--) {
            Section section = file.get(done - 1);
            if (digestsOf(section).stream().anyMatch(section.isLast() ? loaded::contains : unfinished::containsKey)) {
                return done;
            }
        }
        return 0;
    }

    /** The places of the files that are loaded in part, and that no file of the input begins like. */
    List<String> abandoned() {
        Map<String, String> others = new TreeMap<>(unfinished);
        input.forEach(section -> digestsOf(section).forEach(others::remove));
        return List.copyOf(others.values());
    }

    void add(Section section) {
        String digest = digestsOf(section).get(0);
        loaded.add(digest);
        forgetBeginningOf(section.file());
        if (!section.isLast()) {
            unfinished.put(digest, section.file().place());
        }
    }

    /** For a file that has come further, or that takes an unfinished one's place. */
    void forgetBeginningOf(LoadedFile file) {
        if (!unfinished.isEmpty()) {
            unfinished.values().removeIf(place -> place.equals(file.place()) && !place.equals(LoadedFile.PIPE));
            input.stream()
                    .filter(section -> section.file().equals(file))
                    .forEach(section -> digestsOf(section).forEach(unfinished::remove));
        }
    }

    /** As {@link FileHistory#giveUp}. */
    void giveUp(Predicate<String> places) {
        List<String> abandoned = abandoned();
        unfinished.replaceAll((digest, place) -> abandoned.contains(place) && places.test(place) ? "" : place);
    }

    /** The newest so many. Those of the input count as the newest, so that none is forgotten while the user still names it. */
    List<String> loaded(int most) {
        input.stream()
                .flatMap(section -> digestsOf(section).stream())
                .filter(loaded::remove)
                .forEach(loaded::add);
        return loaded.stream().skip(Math.max(0, loaded.size() - most)).toList();
    }

    Map<String, String> unfinished() {
        return unfinished;
    }

    private List<String> digestsOf(Section section) {
        return requireNonNull(digests.get(section));
    }

    private static String counted(String rows, Map<String, Integer> copies, String salt) {
        return Section.digestOf(rows + "//" + copies.merge(rows, 1, Integer::sum) + salt);
    }
}
