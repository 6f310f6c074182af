package io.fedcat.workers.follow;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.scan.verify.SharedKeys;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.attach.ColumnMatcher;
import io.fedcat.stores.attach.ExistingTable;
import io.fedcat.stores.attach.FileSums;
import io.fedcat.stores.attach.ManifestListPointer;
import io.fedcat.stores.attach.RestTable;
import io.fedcat.stores.core.SumKeeping;
import io.fedcat.stores.rest.RestCatalog;
import io.fedcat.workers.Sleep;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.TableClient;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Takes an attached table to its owner's current snapshot. It reads its cut before it asks the owner's catalog, and its commit names that
 * cut's schema. So a follower that was frozen cannot take the table back.
 */
public final class LakeFollower extends Worker {
    public static final Duration DEFAULT_EVERY = Duration.ofSeconds(5);

    private static final Duration FIRST_REST = Duration.ofMinutes(1);
    private static final Duration LONGEST_REST = Duration.ofHours(1);

    /** Sums of groups that did not add up. To try again reads all the files of the snapshot, so the follower first rests. */
    private record Unproved(Snapshot attached, MissingDataException why, long sinceNanos, Duration rest) {}

    private final TableClient catalog;
    private final String source;
    private @Nullable RestCatalog owners;
    private @Nullable Unproved unproved;

    /** The last metadata file that had nothing new, with the snapshot that was attached then. */
    private List<Object> unchanged = List.of();

    public LakeFollower(WorkerContext context, String source, Duration every) {
        super(context, every);
        this.catalog = new TableClient(context);
        this.source = source;
    }

    private static Optional<ManifestListPointer> pointerOf(Source source) {
        return Optional.of(source)
                .filter(Source::showsAttachedTable)
                .map(attached -> attached.files().snapshot())
                .flatMap(snapshot -> ManifestListPointer.parse(snapshot.metadata()));
    }

    /** It parses nothing, so no table's definition can make it fail. */
    public static boolean isNeededFor(Source source) {
        return source.showsAttachedTable()
                && !Snapshot.followedIn(Objects.requireNonNull(source.files().snapshot())
                                .metadata())
                        .isEmpty();
    }

    @Override
    public boolean round() {
        Table table = catalog.table();
        RestTable followed = table.find(source)
                .flatMap(LakeFollower::pointerOf)
                .map(ManifestListPointer::followed)
                .orElse(null);
        if (followed == null) {
            return false;
        }
        Stores stores = context.stores();
        FileStore files = stores.files(table, table.source(source));
        if (owners == null || !owners.table().equals(followed)) {
            owners = new RestCatalog(followed, stores.settings());
        }
        Snapshot attached = Objects.requireNonNull(table.source(source).files().snapshot());
        String metadata = owners.currentMetadataFor(table.name(), table.source(source));
        if (unchanged.equals(List.of(metadata, attached))) {
            return false;
        }
        new SumKeeping(stores, table)
                .requireRoomToFollow(pointerOf(table.source(source)).orElseThrow());
        Optional<ExistingTable> later = inspectLater(files, attached, metadata);
        if (later.isEmpty()) {
            unchanged = List.of(metadata, attached);
            return false;
        }
        return !replace(table, later.get());
    }

    /** An owner's catalog tells nobody of its commits, so only time makes it due. */
    @Override
    public Optional<Sleep> sleep() {
        return Optional.of(Sleep.upTo(pause()));
    }

    private Optional<ExistingTable> inspectLater(FileStore files, Snapshot attached, String metadata) {
        Unproved last = unproved != null && unproved.attached().equals(attached) ? unproved : null;
        if (last != null && System.nanoTime() - last.sinceNanos() < last.rest().toNanos()) {
            throw last.why();
        }
        try {
            return files.inspectLater(attached, metadata);
        } catch (MissingDataException e) {
            FileSums sums =
                    ManifestListPointer.parse(attached.metadata()).orElseThrow().sums();
            if (sums != null && !sums.hasList() && !sums.isEmpty()) {
                Duration rest = last == null ? FIRST_REST : last.rest().multipliedBy(2);
                unproved = new Unproved(attached, e, System.nanoTime(), Collections.min(List.of(rest, LONGEST_REST)));
            }
            throw e;
        }
    }

    /** Returns false if the table's definition has changed meanwhile. */
    private boolean replace(Table table, ExistingTable later) {
        context.stores().allowedLocations().require(table.name(), source, later.location());
        boolean compares = pointerOf(table.source(source)).orElseThrow().comparesKeys();
        // Its new files have only just been read for their checksums, which are stored once nothing stands in the way.
        SourceSpec unchecked = specOf(table, later.withSums(null));
        if (compares
                && later.differenceFrom(Objects.requireNonNull(
                                table.source(source).files().snapshot()))
                        .isPresent()) {
            requireNoSharedKeys(table, unchecked);
        }
        SourceSpec spec = specOf(
                table,
                new SumKeeping(context.stores(), table)
                        .keep(compares ? later.comparingKeys() : later, catalog.level()));
        try {
            catalog.save(
                    List.of(AttachSource.replacing(table.name(), table.schema().id(), spec)));
        } catch (CatalogException e) {
            if (e.code() != ErrorCode.SCHEMA_CHANGED) {
                throw e;
            }
            return false;
        }
        context.report(Step.SAVED, source, 0, "followed its owner to snapshot " + later.snapshotId());
        return true;
    }

    /** Only whoever may alter the table gives a source another location. */
    private SourceSpec specOf(Table table, ExistingTable later) {
        return new ColumnMatcher(later, table, Map.of(), List.of())
                .asSource(source)
                .at(table.source(source).location());
    }

    private void requireNoSharedKeys(Table table, SourceSpec later) {
        long shared = SharedKeys.countInNewFiles(context.stores(), table, later);
        if (shared > 0) {
            throw new StoreException(
                    ("expected the owner's new files to have no row that %s has; found %s with the same key in both, so the table"
                                    + " keeps its snapshot. If keys may repeat, attach again with --replace --follow --no-check")
                            .formatted(table.name(), shared));
        }
    }
}
