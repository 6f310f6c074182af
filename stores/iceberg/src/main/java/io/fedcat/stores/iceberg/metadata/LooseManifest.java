package io.fedcat.stores.iceberg.metadata;

import java.util.List;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.jspecify.annotations.Nullable;

/** A hand-off's manifest, which the catalog lists and no snapshot does, described as Iceberg needs in order to read it. */
public record LooseManifest(String path, long length, Long addedRowsCount) implements ManifestFile {
    @Override
    public int partitionSpecId() {
        return 0;
    }

    @Override
    public ManifestContent content() {
        return ManifestContent.DATA;
    }

    @Override
    public long sequenceNumber() {
        return 0;
    }

    @Override
    public long minSequenceNumber() {
        return 0;
    }

    @Override
    public Long snapshotId() {
        return 0L;
    }

    @Override
    public @Nullable Integer addedFilesCount() {
        return null;
    }

    @Override
    public Integer existingFilesCount() {
        return 0;
    }

    @Override
    public Long existingRowsCount() {
        return 0L;
    }

    @Override
    public Integer deletedFilesCount() {
        return 0;
    }

    @Override
    public Long deletedRowsCount() {
        return 0L;
    }

    @Override
    public List<PartitionFieldSummary> partitions() {
        return List.of();
    }

    @Override
    public ManifestFile copy() {
        return this;
    }
}
