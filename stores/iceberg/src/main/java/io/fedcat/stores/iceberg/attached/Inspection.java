package io.fedcat.stores.iceberg.attached;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.attach.ExistingTable;
import io.fedcat.stores.attach.ExistingTable.ExistingField;
import io.fedcat.stores.attach.ExistingTable.OwnerCommit;
import io.fedcat.stores.attach.FileSums;
import io.fedcat.stores.attach.ManifestListPointer;
import io.fedcat.stores.attach.SumList;
import io.fedcat.stores.iceberg.metadata.Listing;
import io.fedcat.stores.iceberg.metadata.NextSnapshot;
import io.fedcat.stores.iceberg.metadata.StoredSnapshot;
import io.fedcat.stores.parquet.IcebergTypes;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.SupportsPrefixOperations;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Checks that someone else's Iceberg table reads the same through fedcat as it does through Iceberg. */
public final class Inspection {
    private static final int MAX_HINT_BYTES = 1024;

    private final SupportsPrefixOperations io;

    public Inspection(SupportsPrefixOperations io) {
        this.io = io;
    }

    /** Reads the files whose pages have no CRC to their ends, but not those of the replaced source, which may have been damaged since. */
    public ExistingTable withSums(ExistingTable table, FileStore.@Nullable Replaced replaced) {
        SnapshotSums files = new SnapshotSums(io, table.snapshotId(), table.pointer());
        Function<FileSums, SumList> lists = sums -> sums.file() == null
                ? sums.list()
                : Objects.requireNonNull(replaced).reader().read(sums.file());
        return table.withSums(Optional.ofNullable(replaced)
                .map(FileStore.Replaced::source)
                .filter(source -> source.location().equals(table.location()))
                .map(source -> source.files().snapshot())
                .flatMap(attached -> ManifestListPointer.parse(attached.metadata())
                        .filter(before ->
                                before.tableUuid().equals(table.pointer().tableUuid()))
                        .flatMap(before -> Optional.ofNullable(before.sums())
                                .map(sums -> files.takeAfter(attached.id(), before, sums, lists))))
                .orElseGet(files::take));
    }

    public ExistingTable of(String fileOrDirectory) {
        String path = fileOrDirectory.matches(".*\\.json(\\.gz)?") ? fileOrDirectory : currentMetadata(fileOrDirectory);
        TableMetadata table = StoredSnapshot.readMetadata(io, path);
        return of(
                path,
                table,
                new FooterSurvey(io, table),
                OwnerTables.laterMetadata(io, path, table).orElse(null));
    }

    /** See {@link io.fedcat.stores.FileStore#inspectLater}. */
    public Optional<ExistingTable> after(
            io.fedcat.model.table.Snapshot attached, String path, Function<FileSums, SumList> lists) {
        TableMetadata table = StoredSnapshot.readMetadata(io, path);
        ManifestListPointer before =
                ManifestListPointer.parse(attached.metadata()).orElseThrow();
        if (!before.tableUuid().equals(Objects.toString(table.uuid(), ""))) {
            throw new StoreException(
                    "expected %s to be of the Iceberg table that is attached; found another. Attach that with --replace"
                            .formatted(path));
        }
        if (table.currentSnapshot() != null && table.currentSnapshot().snapshotId() == attached.id()) {
            return Optional.empty();
        }
        FooterSurvey footers = new FooterSurvey(io, table);
        Snapshot kept = table.snapshot(attached.id());
        if (kept != null && Objects.equals(kept.schemaId(), table.currentSchemaId())) {
            footers.takeOver(before, AttachedSnapshot.fromManifestList(io, attached.id(), before));
        }
        ExistingTable later = of(path, table, footers, null).following(before.followed());
        if (before.wantsNoSums()) {
            return Optional.of(later.wantingNoSums());
        }
        SnapshotSums files = new SnapshotSums(io, later.snapshotId(), later.pointer());
        FileSums sums = before.sums();
        return Optional.of(later.withSums(
                sums == null ? files.takeIfQuick().orElse(null) : files.takeAfter(attached.id(), before, sums, lists)));
    }

    private ExistingTable of(String path, TableMetadata table, FooterSurvey footers, @Nullable String laterMetadata) {
        String owner = table.properties().get(NextSnapshot.OWNER_PROPERTY);
        if (owner != null) {
            throw new StoreException(
                    "%s belongs to the fedcat table %s, whose collector would delete its files".formatted(path, owner));
        }
        Snapshot snapshot = table.currentSnapshot();
        if (snapshot == null || snapshot.manifestListLocation() == null) {
            throw new StoreException(
                    "expected %s to have a current snapshot with a manifest list; found none, so there is nothing to attach"
                            .formatted(path));
        }
        List<Listing> listings = Listing.of(io, snapshot, table::spec, true);
        long rows = footers.check(listings);
        String manifestList = snapshot.manifestListLocation();
        ManifestListPointer pointer = new ManifestListPointer(
                manifestList,
                Objects.toString(table.uuid(), ""),
                rows,
                AttachedSnapshot.checksum(io, snapshot, listings),
                footers.ids(),
                footers.unbounded(),
                !Listing.deleteManifests(io, snapshot).isEmpty(),
                null,
                null);
        // A reply that ended early would have given a checksum that no later reader can match.
        AttachedSnapshot.fromManifestList(io, snapshot.snapshotId(), pointer);
        if (pointer.hasDeletes()) {
            // It refuses what no reader could apply.
            DeleteIndex unused = new DeleteIndex(io, UnaryOperator.identity(), snapshot.snapshotId(), pointer);
        }
        return new ExistingTable(
                table.location(),
                snapshot.snapshotId(),
                pointer,
                fields(table.schema().asStruct(), table, footers),
                ancestry(table),
                OwnerTables.maintainedLocations(table),
                laterMetadata);
    }

    private static List<OwnerCommit> ancestry(TableMetadata table) {
        List<OwnerCommit> commits = new ArrayList<>();
        for (Snapshot at = table.currentSnapshot();
                at != null && at.parentId() != null;
                at = table.snapshot(at.parentId())) {
            commits.add(new OwnerCommit(at.parentId(), Objects.toString(at.operation(), "an unknown operation")));
        }
        return commits;
    }

    private static List<ExistingField> fields(Type parent, TableMetadata table, FooterSurvey footers) {
        return (parent.isNestedType() ? parent.asNestedType().fields() : List.<NestedField>of())
                .stream()
                        .map(field -> new ExistingField(
                                field.fieldId(),
                                field.name(),
                                field.type().toString(),
                                IcebergTypes.toColumnType(field.type()).orElse(null),
                                footers.isInEveryFile(field.fieldId()),
                                footers.misfitOf(field.fieldId()),
                                fields(field.type(), table, footers),
                                table.schemas().stream()
                                        .flatMap(schema -> Stream.ofNullable(schema.findField(field.fieldId())))
                                        .map(NestedField::name)
                                        .filter(name -> !name.equals(field.name()))
                                        .collect(Collectors.toSet())))
                        .toList();
    }

    /**
     * Only a table that is kept without a catalog says which of its metadata files is current. Its writer updates the hint after each
     * commit, and may fail to, so this looks for later versions as Iceberg's own readers do.
     */
    private String currentMetadata(String directory) {
        long version = hintedVersion(directory);
        while (metadataFile(directory, version + 1).isPresent()) {
            version++;
        }
        String current = metadataFile(directory, version)
                .orElseThrow(() -> notCurrent(directory, "its version-hint.text names one that is gone"));
        // The hint also stays behind once a catalog has taken the table over, and catalogs name their files otherwise.
        OwnerTables.laterMetadata(io, current, StoredSnapshot.readMetadata(io, current))
                .ifPresent(later -> {
                    throw notCurrent(directory, later + " is later than what its version-hint.text leads to");
                });
        return current;
    }

    private Optional<String> metadataFile(String directory, long version) {
        return Stream.of(".metadata.json", ".gz.metadata.json", ".metadata.json.gz")
                .map(suffix -> directory + "/metadata/v" + version + suffix)
                .filter(path -> io.newInputFile(path).exists())
                .findFirst();
    }

    private long hintedVersion(String directory) {
        try (InputStream hint =
                io.newInputFile(directory + "/metadata/version-hint.text").newStream()) {
            return Long.parseLong(new String(hint.readNBytes(MAX_HINT_BYTES), UTF_8).strip());
        } catch (IOException | RuntimeException e) {
            OutOfReachException.rethrowFrom(e);
            throw new StoreException(
                    "%s does not say which metadata file is current; name the one that its catalog does"
                            .formatted(directory),
                    e);
        }
    }

    private static StoreException notCurrent(String directory, String why) {
        return new StoreException(
                "%s does not say which metadata file is current, since %s; name the one that its catalog does"
                        .formatted(directory, why));
    }
}
