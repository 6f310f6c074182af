package io.fedcat.stores.core;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.attach.ExistingTable;
import io.fedcat.stores.attach.FileSums;
import io.fedcat.stores.attach.ManifestListPointer;
import io.fedcat.stores.attach.SumFiles;
import io.fedcat.stores.attach.SumList;
import io.fedcat.stores.attach.SumReader;
import java.util.Map;
import java.util.Objects;

/** Where one version of a table keeps the {@link FileSums} of its attached snapshots. */
public record SumKeeping(Stores stores, Table table) implements SumReader {

    /** The snapshot as a commit under this version's schema must name it. A long list is written first. */
    public ExistingTable keep(ExistingTable existing, FormatLevel level) {
        FileSums sums = existing.pointer().sums();
        requireRoomToFollow(existing.pointer());
        if (sums == null || (sums.needsFile() && table.editStore().isEmpty())) {
            return existing;
        }
        Map<Integer, Integer> groups = level.has(FormatLevel.LEVEL_18) ? Map.of() : sums.byGroup();
        return existing.withSums(
                sums.needsFile()
                        ? new FileSums(
                                groups,
                                SumList.EMPTY,
                                files().write(table.schema().id(), sums.list()))
                        : new FileSums(groups, sums.list(), null));
    }

    /** Groups alone cannot be carried on to a later snapshot without reading all their files. */
    public void requireRoomToFollow(ManifestListPointer pointer) {
        FileSums sums = pointer.sums();
        if (pointer.followed() != null
                && sums != null
                && sums.needsFile()
                && table.editStore().isEmpty()) {
            throw new StoreException(
                    ("expected %s to have a file store of its own, for the checksums of more than %s followed files; found none."
                                    + " Attach a source of kind files, or attach the Iceberg table with --follow --no-checksums")
                            .formatted(table.name(), FileSums.MOST_IN_A_CUT));
        }
    }

    /** @throws StoreException if the table's own file store lacks a list that this version names */
    public void requireAll() {
        table.sources().stream()
                .filter(Source::hasFileOfSums)
                .map(source -> Objects.requireNonNull(source.files().snapshot()).metadata())
                .flatMap(metadata ->
                        ManifestListPointer.parse(metadata).map(ManifestListPointer::sums).map(FileSums::file).stream())
                .forEach(this::read);
    }

    @Override
    public long schemaId() {
        return table.schema().id();
    }

    @Override
    public SumList read(String file) {
        try {
            return files().read(file);
        } catch (MissingDataException e) {
            throw MissingDataException.unlessOutOfReach(
                    "could not read the checksums of the files attached to %s. Restore them from a copy, or %s"
                            .formatted(table.name(), FileSums.TAKE_ANEW),
                    e);
        }
    }

    private SumFiles files() {
        return stores.files(
                        table,
                        table.editStore()
                                .orElseThrow(() -> new MissingDataException(
                                        "expected a file store of the table's own; found none")))
                .sumFiles();
    }
}
