package io.fedcat.engines.rest;

import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;

/** Estimates of the heap that the front holds for a table. A table of 32,768 columns with long names was measured at 13 MB. */
final class Footprint {
    private static final long FIXED_BYTES = 16 << 10;
    private static final long COLUMN_BYTES = 256;
    private static final long MANIFEST_BYTES = 256;
    private static final long LANE_BYTES = 16;

    private Footprint() {}

    /** The table of one request's cut, and its reply. */
    static long ofRequest(Table table) {
        long lanes = table.sources().stream()
                .filter(source -> source.kind() != SourceKind.FILES)
                .mapToLong(source -> source.lanes().count())
                .sum();
        return FIXED_BYTES
                + schemaBytes(table) * (1 + table.sources().size())
                + MANIFEST_BYTES * manifests(table)
                + table.sources().stream()
                        .filter(source -> source.kind() == SourceKind.FILES)
                        .mapToLong(source -> source.files().bytesOfNames())
                        .sum()
                + LANE_BYTES * lanes;
    }

    /** A request to plan a scan, with its filter as objects. */
    static long ofScan(int bodyBytes) {
        return FIXED_BYTES + 16L * bodyBytes;
    }

    /** What is kept between requests, which includes the schema of each manifest. */
    static long ofExports(Table table) {
        return ofRequest(table) + schemaBytes(table) * manifests(table);
    }

    private static long schemaBytes(Table table) {
        return COLUMN_BYTES * table.schema().columns().size();
    }

    private static long manifests(Table table) {
        return table.sources().stream()
                .filter(source -> source.kind() == SourceKind.FILES)
                .map(Source::files)
                .mapToLong(files -> files.manifests().size() + (files.snapshot() == null ? 0 : 1))
                .sum();
    }
}
