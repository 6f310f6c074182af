package io.fedcat.stores.attach;

import io.fedcat.model.change.SourceSpec.ExistingSnapshot;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The current snapshot of an Iceberg table that somebody else owns. fedcat reads its files, never writes or deletes
 * any, and does not see the owner's later commits.
 *
 * @param fields its top-level fields
 * @param ancestry the commits that led to the snapshot, the newest first, as far as the owner has kept them
 * @param maintainedLocations where the owner's maintenance deletes files that it does not know
 * @param laterMetadata a later metadata file with another snapshot, if one lies beside the one that was read
 */
public record ExistingTable(
        String location,
        long snapshotId,
        ManifestListPointer pointer,
        List<ExistingField> fields,
        List<OwnerCommit> ancestry,
        List<String> maintainedLocations,
        @Nullable String laterMetadata) {
    /**
     * A field of the Iceberg table.
     *
     * @param typeName as Iceberg writes it
     * @param type as much of it as a column can have, if any
     * @param inEveryFile false if some files were written before the field was added
     * @param misfit names a file that does not hold the field in its type, if there is one
     * @param children the fields inside it. A list has its element, and a map its key and its value.
     * @param formerNames those that it has in the owner's other schemas
     */
    public record ExistingField(
            int id,
            String name,
            String typeName,
            @Nullable ColumnType type,
            boolean inEveryFile,
            @Nullable String misfit,
            List<ExistingField> children,
            Set<String> formerNames) {}

    /**
     * A commit by the owner.
     *
     * @param parentId the snapshot that it was made on
     * @param operation as Iceberg names it. Only {@code replace} promises to change no row.
     */
    public record OwnerCommit(long parentId, String operation) {}

    public ExistingTable {
        fields = List.copyOf(fields);
        ancestry = List.copyOf(ancestry);
        maintainedLocations = List.copyOf(maintainedLocations);
    }

    public ExistingTable following(@Nullable RestTable table) {
        return with(pointer.following(table));
    }

    public ExistingTable withSums(@Nullable FileSums sums) {
        return with(pointer.with(sums));
    }

    /** Has a follower take no snapshot whose new files share a key with another source, and has new rows compared with it. */
    public ExistingTable comparingKeys() {
        return with(pointer.withMore(Map.of(FieldNotes.COMPARES_KEYS, ManifestListPointer.NO_FIELD)));
    }

    /** Has a follower take no checksums. */
    public ExistingTable wantingNoSums() {
        return with(pointer.withMore(Map.of(FieldNotes.WANTS_NO_SUMS, ManifestListPointer.NO_FIELD)));
    }

    private ExistingTable with(ManifestListPointer other) {
        return new ExistingTable(location, snapshotId, other, fields, ancestry, maintainedLocations, laterMetadata);
    }

    public ExistingSnapshot snapshot() {
        return new ExistingSnapshot(snapshotId, pointer.toString());
    }

    /** Says why this snapshot may have other rows than the attached one. It is empty if they are known to be the same. */
    public Optional<String> differenceFrom(Snapshot attached) {
        Optional<ManifestListPointer> old = ManifestListPointer.parse(attached.metadata());
        if (old.isPresent()
                && !old.get().hasDeletes()
                && !pointer.hasDeletes()
                && old.get().rows() != pointer.rows()) {
            return Optional.of("the rows differ: the attached snapshot has %d, and the new one has %d"
                    .formatted(old.get().rows(), pointer.rows()));
        }
        Optional<List<OwnerCommit>> commits = commitsSince(attached);
        if (commits.isEmpty()) {
            return Optional.of(
                    isSameTableAs(attached)
                            ? "the rows may differ: their number is the same, but the owner no longer has the commits between the two snapshots"
                            : "the rows may differ: nothing shows that this is the Iceberg table that is attached");
        }
        List<String> changes = commits.get().stream()
                .map(OwnerCommit::operation)
                .filter(operation -> !operation.equals("replace"))
                .distinct()
                .toList();
        return changes.isEmpty()
                ? Optional.empty()
                : Optional.of("the rows differ: the owner has since committed " + String.join(" and ", changes));
    }

    boolean isSameTableAs(Snapshot attached) {
        return commitsSince(attached).isPresent()
                || ManifestListPointer.parse(attached.metadata())
                        .filter(old ->
                                !old.tableUuid().isEmpty() && old.tableUuid().equals(pointer.tableUuid()))
                        .isPresent();
    }

    private Optional<List<OwnerCommit>> commitsSince(Snapshot attached) {
        int oldest = ancestry.stream().map(OwnerCommit::parentId).toList().indexOf(attached.id());
        return oldest >= 0 || attached.id() == snapshotId
                ? Optional.of(ancestry.subList(0, oldest + 1))
                : Optional.empty();
    }
}
