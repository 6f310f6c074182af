package io.fedcat.harness.simulation.world;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.harness.simulation.model.Sighting;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Table;
import io.fedcat.stores.DataFile;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cache.TableCache;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Reads what a snapshot's manifests list, less its deletion vectors. It knows nothing of the cut's bounds or dead files. */
public final class StockEngine {
    private final TableMetadata metadata;
    private final FileIO io = new LocalFiles();

    private StockEngine(TableMetadata metadata) {
        this.metadata = metadata;
    }

    public static Sighting read(TableMetadata metadata, Table table, Stores stores) {
        Sighting seen =
                new Sighting(table.schema().columns().stream().map(Column::name).toList());
        String home = TableCache.homeOf(table).orElseThrow().name();
        StockEngine engine = new StockEngine(metadata);
        try {
            Map<String, PositionDeleteIndex> vectors = engine.vectors();
            for (DataFile file : engine.files()) {
                PositionDeleteIndex deleted = vectors.getOrDefault(file.path(), PositionDeleteIndex.empty());
                try (RowReader rows = TableScan.of(table)
                        .stored(stores, new Split.OfFile(home, file))
                        .rows()) {
                    long number = 0;
                    for (Row row : rows.toList()) {
                        if (!deleted.isDeleted(number++)) {
                            seen.add(home, row.values());
                        }
                    }
                }
            }
        } catch (IOException | NotFoundException | StoreException e) {
            seen.failed(new StoreException("could not read " + metadata.metadataFileLocation(), e));
        }
        return seen;
    }

    private List<DataFile> files() throws IOException {
        List<DataFile> files = new ArrayList<>();
        for (ManifestFile manifest : metadata.currentSnapshot().dataManifests(io)) {
            try (var listed = ManifestFiles.read(manifest, io, metadata.specsById())) {
                listed.forEach(file ->
                        files.add(new DataFile(file.location(), file.recordCount(), file.fileSizeInBytes(), Map.of())));
            }
        }
        return files;
    }

    private Map<String, PositionDeleteIndex> vectors() throws IOException {
        Map<String, PositionDeleteIndex> vectors = new HashMap<>();
        for (ManifestFile manifest : metadata.currentSnapshot().deleteManifests(io)) {
            try (var listed = ManifestFiles.readDeleteManifest(manifest, io, metadata.specsById())) {
                for (DeleteFile vector : listed) {
                    int from = Math.toIntExact(vector.contentOffset());
                    byte[] blob = Arrays.copyOfRange(
                            Files.readAllBytes(Path.of(vector.location())),
                            from,
                            from + Math.toIntExact(vector.contentSizeInBytes()));
                    vectors.put(vector.referencedDataFile(), PositionDeleteIndex.deserialize(blob, vector));
                }
            }
        }
        return vectors;
    }

    private static final class LocalFiles implements FileIO {
        private static final long serialVersionUID = 1;

        @Override
        public InputFile newInputFile(String path) {
            return org.apache.iceberg.Files.localInput(path);
        }

        @Override
        public OutputFile newOutputFile(String path) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void deleteFile(String path) {
            throw new UnsupportedOperationException();
        }
    }
}
