package io.fedcat.stores.location;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Where the sources of each table may be. A shared process opens stores with its own access, and whoever may create a table may give
 * it any location. Without this list, such a principal could define a table on another team's log, and read or trim that.
 */
public final class AllowedLocations {
    /** It holds one entry on each line. */
    public static final String VARIABLE = "FEDCAT_LOCATIONS";

    /**
     * It names a file with the same lines, and counts only for a secured catalog. So a shell that was set up for a secured cluster can
     * still run a plain one, whose stores are elsewhere.
     */
    public static final String FILE_VARIABLE = "FEDCAT_LOCATIONS_FILE";

    public static final AllowedLocations ANY = of(List.of("*"));

    private final List<String> lines;
    private final List<LocationEntry> entries;

    private AllowedLocations(List<String> lines) {
        this.lines = lines;
        this.entries = lines.stream().map(LocationEntry::parse).toList();
    }

    /**
     * Reads entries as docs/security.md describes them. Blank ones are passed over, so a list may allow nothing.
     *
     * @throws StoreException if one is malformed, or would let one table into another's place by accident
     */
    public static AllowedLocations of(List<String> entries) {
        return new AllowedLocations(entries.stream()
                .map(String::strip)
                .filter(entry -> !entry.isEmpty())
                .toList());
    }

    /** What {@link #of} takes to make this list again in another process. */
    public List<String> lines() {
        return lines;
    }

    /**
     * The list of a process that copies, deletes or serves rows for others. Only a catalog without security, which has no tenants, can
     * do without one.
     *
     * @throws StoreException if the catalog is secured, and the environment has no list
     */
    public static AllowedLocations requiredFrom(Map<String, String> environment, boolean secured) {
        Optional<AllowedLocations> list = from(environment, secured);
        if (list.isEmpty() && secured) {
            throw new StoreException(
                    ("expected a list of locations for a secured catalog; found none. Without one, whoever may create a table could use"
                                    + " every store that this process can. Set %s, or give a command --locations: say"
                                    + " 's3://lake/{namespace}', or '*' if all of them are trusted with all the stores")
                            .formatted(VARIABLE));
        }
        return list.orElse(ANY);
    }

    /** The list that an environment has for a catalog, if any. */
    public static Optional<AllowedLocations> from(Map<String, String> environment, boolean secured) {
        String text = environment.getOrDefault(VARIABLE, "");
        if (!text.isBlank()) {
            return Optional.of(of(text.lines().toList()));
        }
        String file = environment.getOrDefault(FILE_VARIABLE, "");
        if (!secured || file.isEmpty()) {
            return Optional.empty();
        }
        try {
            return Optional.of(of(Files.readAllLines(Path.of(file))));
        } catch (IOException e) {
            throw new StoreException("could not read %s, which %s names".formatted(file, FILE_VARIABLE), e);
        }
    }

    public boolean allowsEverything() {
        return entries.stream().anyMatch(LocationEntry::allowsEverything);
    }

    /** The directories below which a link may be a tenant's. There are none if every table may be anywhere. */
    public List<Path> fixedParts() {
        return allowsEverything()
                ? List.of()
                : entries.stream().flatMap(entry -> entry.fixedPart().stream()).toList();
    }

    /** The directories below which all local sources lie. It is empty if some table's may be anywhere. */
    public Optional<List<Path>> localPlaces() {
        return entries.stream().anyMatch(entry -> entry.place().equals("*"))
                ? Optional.empty()
                : Optional.of(fixedParts());
    }

    /** Goes by the text alone, since the disk may change between a look at it and the opening of a file. */
    public boolean allows(TableName table, String location) {
        return entries.stream().anyMatch(entry -> entry.allows(table, location));
    }

    /** Whether it may allow a table's location to one of another namespace too. */
    public boolean maySharePlace(TableName table, String location) {
        return entries.stream().anyMatch(entry -> entry.maySharePlace(table, location));
    }

    /** Whether it gives the table any place. A list that was written for other tenants says nothing about where this one may be. */
    public boolean speaksOf(TableName table) {
        return entries.stream().anyMatch(entry -> entry.isFor(table));
    }

    /** @throws StoreException with the entry that would allow it */
    public void require(TableName table, String source, String location) {
        if (!allows(table, location)) {
            throw new StoreException(refusal(table, source, location));
        }
    }

    /** Answers a caller with {@code forbidden} if any source of the table is elsewhere, even one that the caller would not read. */
    public void admit(Table table) {
        for (Source source : table.sources()) {
            if (!allows(table.name(), source.location())) {
                throw ErrorCode.FORBIDDEN.exception("%s", refusal(table.name(), source.name(), source.location()));
            }
        }
    }

    private static String refusal(TableName table, String source, String location) {
        return ("the source '%s' of %s is at %s, which this process may not open for that table. If the place is that table's own,"
                        + " the operator can add the entry '%s' to --locations or %s")
                .formatted(source, table, location, LocationEntry.textFor(table, location), VARIABLE);
    }
}
