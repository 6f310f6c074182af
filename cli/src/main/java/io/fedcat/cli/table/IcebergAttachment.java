package io.fedcat.cli.table;

import io.fedcat.cli.support.ColumnOptions;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.scan.verify.SharedKeys;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.attach.ColumnMatcher;
import io.fedcat.stores.attach.ExistingTable;
import io.fedcat.stores.attach.ExistingTable.ExistingField;
import io.fedcat.stores.attach.RestTable;
import io.fedcat.stores.core.SumKeeping;
import io.fedcat.stores.rest.RestCatalog;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code table attach-iceberg}, and the checks that come before its commit. */
final class IcebergAttachment {

    @Option(names = "--source", paramLabel = "NAME", description = "What to call it. Default: history.")
    String source = "history";

    @Option(
            names = "--map",
            paramLabel = "COLUMN=FIELD",
            split = ",",
            description = "The Iceberg field of a column, if their names differ.")
    List<String> fields = new ArrayList<>();

    @Option(
            names = "--absent",
            paramLabel = "COLUMN",
            split = ",",
            description = "A column that the Iceberg table lacks. It is null in those rows.")
    List<String> absent = new ArrayList<>();

    @Option(names = "--rest", paramLabel = "URL", description = "The Iceberg REST catalog that has the table.")
    @Nullable
    String rest;

    @Option(
            names = "--warehouse",
            paramLabel = "NAME",
            description = "The warehouse of that catalog, if it has several.")
    String warehouse = "";

    @Option(names = "--follow", description = "Have the workers take on each of the owner's later commits.")
    boolean follow;

    @Option(names = "--replace", description = "Take the place of the snapshot that is attached under this name.")
    boolean replace;

    // It lets history follow an owner who has added or deleted rows; there is no figure to measure. It is off because
    // the table's rows would then change, and may be doubled. Turn it on once you know what the owner changed. See
    // journal/decisions/attached-tables.md.
    @Option(
            names = "--accept-other-rows",
            description = "Replace it even if the new snapshot is not known to have the same rows.")
    boolean acceptOtherRows;

    // It saves reading the keys of every source; the time that this takes was not measured. It is off because rows that
    // two sources hold would be counted twice. Turn it on if keys may rightly repeat, or if the table is too large to
    // read and you know that they do not. See journal/bugs/catalog/an-attachment-doubled-rows.md.
    @Option(names = "--no-check", description = "Do not look for its rows in the table's other sources, now or later.")
    boolean skipCheck;

    // It saves reading the files whose pages have no CRC to their ends, now and once in each reader. It is off because
    // a
    // flipped bit in such a file would change answers. Turn it on if the table is too large to read, and its storage
    // has checksums. See
    // journal/bugs/stores/a-flipped-bit-in-an-attached-page-goes-unnoticed.md.
    @Option(names = "--no-checksums", description = "Take no checksums of files whose pages have none.")
    boolean skipSums;

    /** Of the catalog that the snapshot goes to. */
    FormatLevel level = FormatLevel.OLDEST;

    /** The attached source that is to give way, if there is one. */
    FileStore.@Nullable Replaced replaced;

    /** @param named a metadata file or a directory, or else a table of the REST catalog */
    ExistingTable find(String named) {
        if (rest == null) {
            if (follow || !warehouse.isEmpty()) {
                throw ExitCode.USAGE.failure("expected --rest with --follow and --warehouse; found none");
            }
            return withTheChoice(inspect(named));
        }
        RestTable table = new RestTable(rest, warehouse, named);
        ExistingTable found = Stores.inspect(
                        new RestCatalog(table, StoreSettings.ofThisProcess()).currentMetadata(),
                        takesNotes() && !skipSums,
                        replaced)
                .following(follow ? table : null);
        return withTheChoice(found);
    }

    /** Otherwise it would look like an earlier release's attachment, whose checksums are still to be taken. */
    private ExistingTable withTheChoice(ExistingTable found) {
        return skipSums && takesNotes() ? found.wantingNoSums() : found;
    }

    /** Whether the catalog has room for more than a snapshot's name. */
    private boolean takesNotes() {
        return level.has(FormatLevel.LEVEL_12);
    }

    private ExistingTable inspect(String metadata) {
        return Stores.inspect(
                StoreDirectory.isAbsolute(metadata)
                        ? metadata
                        : Path.of(metadata).toAbsolutePath().toString(),
                takesNotes() && !skipSums,
                replaced);
    }

    /** @param note is told what the operator should know about a change that goes ahead */
    AttachSource change(Stores stores, Table table, ExistingTable existing, Consumer<String> note) {
        requireOwnLocations(table, existing);
        SourceSpec spec = specOf(table, existing.withSums(null));
        if (existing.laterMetadata() != null) {
            note.accept("warning: %s is later, and has another snapshot. Ask the table's catalog which one is current."
                    .formatted(existing.laterMetadata()));
        }
        boolean addsRows = true;
        if (replace && table.source(source).showsAttachedTable()) {
            Optional<String> difference = existing.differenceFrom(
                    Objects.requireNonNull(table.source(source).files().snapshot()));
            if (difference.isPresent() && !acceptOtherRows && !follow) {
                throw ExitCode.REFUSED.failure(
                        difference.get() + ". To show the new snapshot's rows all the same, add --accept-other-rows");
            }
            addsRows = difference.isPresent();
            note.accept(difference
                    .map(why -> "warning: " + why)
                    .orElse("The owner's commits since the attached snapshot changed no row."));
        }
        // The catalog refuses a name that is taken, and says so more plainly.
        if (addsRows && !skipCheck && (replace || table.find(source).isEmpty())) {
            requireNoSharedKeys(table, spec);
        }
        List<String> unread = existing.fields().stream()
                .filter(field -> !spec.mapping().containsValue(Integer.toString(field.id())))
                .map(ExistingField::name)
                .toList();
        if (!unread.isEmpty()) {
            note.accept("No column reads the Iceberg fields " + unread + ".");
        }
        SourceSpec summed = specOf(table, new SumKeeping(stores, table).keep(existing, level));
        return new AttachSource(table.name(), table.schema().id(), summed, false, LaneSet.NONE, replace);
    }

    private SourceSpec specOf(Table table, ExistingTable existing) {
        return new ColumnMatcher(
                        (follow || takesNotes()) && !skipCheck ? existing.comparingKeys() : existing,
                        table,
                        ColumnOptions.required("--map", fields),
                        absent)
                .asSource(source);
    }

    private static void requireNoSharedKeys(Table table, SourceSpec spec) {
        long shared;
        try (Stores stores = new Stores()) {
            shared = SharedKeys.count(stores, table, spec);
        } catch (StoreException e) {
            throw ExitCode.FAILED.failure(
                    "could not look for the Iceberg table's rows in %s: %s".formatted(table.name(), e.getMessage())
                            + "\nNothing has changed. To attach it all the same, add --no-check");
        }
        if (shared > 0) {
            throw ExitCode.REFUSED.failure(
                    ("expected the Iceberg table to have no row that %s has; found %s with the same key in both, which"
                                    + " would be counted twice. Attach an earlier snapshot, or attach the log with a later"
                                    + " start. If keys may repeat, add --no-check")
                            .formatted(table.name(), shared));
        }
    }

    private static void requireOwnLocations(Table table, ExistingTable existing) {
        try (Stores stores = new Stores()) {
            for (Source own : table.sources()) {
                if (!own.showsAttachedTable()) {
                    stores.ownLocations()
                            .require(own.name(), own.kind(), own.location(), existing.maintainedLocations());
                }
            }
        }
    }
}
