package io.fedcat.engines.rest.export;

/** Why the front refuses PyIceberg a table. A caller whose scans are not at risk sends the header, with the value "allow". */
public enum PyIcebergFault {
    NEGATIVE_ZERO(SnapshotExporter.NEGATIVE_ZERO_HEADER, "-0.0 to PyIceberg, which loses it in IN lists"),
    NULL_LISTS("fedcat-null-lists", "null lists and maps of structs to PyIceberg, which reads them as empty"),
    OLD_FILES(
            "fedcat-old-files",
            "old files to PyIceberg, which filters wrongly by a field that was added or widened since");

    private final String header;
    private final String refused;

    PyIcebergFault(String header, String refused) {
        this.header = header;
        this.refused = refused;
    }

    public String header() {
        return header;
    }

    /** PyIceberg shows only two dozen characters at each end. */
    String message() {
        return "fedcat refuses %s: docs/iceberg-rest.md".formatted(refused);
    }
}
