package io.fedcat.workers.input;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the files that a user's paths stand for, for a load and an ingest alike. */
public final class InputPaths {
    /** Links to one place give other rows if their directories give other values. */
    private record Place(Path real, Map<Column, Optional<String>> values) {}

    private final Schema schema;
    private final int most;
    private final Function<Path, Set<String>> ownColumns;
    /** The names under which each real file is among the files. */
    private final Map<Path, List<FoundFile>> namesOfFiles = new HashMap<>();

    private final ManagedDirectories managed = new ManagedDirectories();
    private final Set<Place> seen = new HashSet<>();
    private final Set<Path> open = new HashSet<>();
    private final List<FoundFile> files = new ArrayList<>();
    private @Nullable Path firstHidden;

    private InputPaths(Schema schema, int most, Function<Path, Set<String>> ownColumns) {
        this.ownColumns = ownColumns;
        this.schema = schema;
        this.most = most;
    }

    /**
     * Each file once. A directory gives all below it in the order of their names, but for those that writers hide.
     *
     * @param ownColumns as {@link FileRows#columnsOf}. It is asked only about a file that has several names.
     * @return none only if there is nothing that could have rows
     */
    public static List<FoundFile> filesOf(
            List<Path> given, Schema schema, int most, Function<Path, Set<String>> ownColumns) throws IOException {
        InputPaths paths = new InputPaths(schema, most, ownColumns);
        paths.refuseHiddenAmong(given);
        for (Path path : given) {
            paths.add(path);
        }
        if (paths.files.isEmpty() && paths.firstHidden != null) {
            throw ErrorCode.MALFORMED.exception(
                    "expected files in %s; found only hidden names, such as %s", given.get(0), paths.firstHidden);
        }
        return paths.files;
    }

    /** A shell's {@code out/*} also names what a listing passes over, and nothing shows whether the user meant that. */
    private void refuseHiddenAmong(List<Path> given) {
        List<Path> paths =
                given.stream().map(path -> path.toAbsolutePath().normalize()).toList();
        Map<Path, Path> hiddenByParent = new TreeMap<>();
        Set<Path> parentsOfVisible = new HashSet<>();
        for (Path path : paths) {
            for (Path step = path; step.getParent() != null; step = step.getParent()) {
                if (isHidden(step.getFileName().toString())) {
                    hiddenByParent.put(step.getParent(), step);
                } else {
                    parentsOfVisible.add(step.getParent());
                }
            }
        }
        hiddenByParent.keySet().retainAll(parentsOfVisible);
        // No shell's pattern gives a name that begins with a dot.
        hiddenByParent.values().stream()
                .filter(path -> path.getFileName().toString().startsWith("_"))
                .findFirst()
                .ifPresent(hidden -> {
                    throw ErrorCode.MALFORMED.exception(
                            "expected no hidden name beside others; found %s. Name the directory above it to pass it over, or load it by itself",
                            hidden);
                });
    }

    private boolean isHidden(String name) {
        int sign = name.indexOf('=');
        return name.startsWith(".")
                || (name.startsWith("_")
                        && (sign < 0 || schema.find(name.substring(0, sign)).isEmpty()));
    }

    private void add(Path path) throws IOException {
        Path real = path.toRealPath();
        if (!Files.isDirectory(real)) {
            managed.requirePlain(requireNonNull(real.getParent()));
            FoundFile file = FoundFile.of(path, schema);
            if (isNew(real, file) && givesNewRows(real, file)) {
                files.add(file);
                Limits.atMost("files in one load", files.size(), most);
            }
            return;
        }
        if (open.contains(real) || !isNew(real, new FoundFile(path, FoundFile.valuesOfDirectory(path, schema)))) {
            return;
        }
        List<String> names;
        try (Stream<Path> entries = Files.list(path)) {
            names = entries.map(entry -> entry.getFileName().toString())
                    .sorted()
                    .toList();
        }
        managed.requirePlain(real);
        ManagedDirectories.requirePlain(path, names);
        open.add(real);
        for (String name : names) {
            if (!isHidden(name)) {
                add(path.resolve(name));
            } else if (firstHidden == null && !name.contains("_SUCCESS")) {
                firstHidden = path.resolve(name);
            }
        }
        open.remove(real);
    }

    /** A directory gives nothing to a file that has its column. */
    private boolean givesNewRows(Path real, FoundFile file) {
        List<FoundFile> earlier = namesOfFiles.computeIfAbsent(real, first -> new ArrayList<>());
        Set<String> own = earlier.isEmpty() ? Set.of() : ownColumns.apply(file.path());
        Predicate<FoundFile> givesTheSame = other -> schema.columns().stream()
                .filter(column -> !own.contains(column.name()))
                .allMatch(column -> file.valueFor(column).equals(other.valueFor(column)));
        return earlier.stream().noneMatch(givesTheSame) && earlier.add(file);
    }

    private boolean isNew(Path real, FoundFile named) {
        return seen.add(new Place(
                real,
                named.columnsGiven(schema).stream().collect(Collectors.toMap(column -> column, named::valueFor))));
    }
}
