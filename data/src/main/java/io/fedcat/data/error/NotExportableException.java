package io.fedcat.data.error;

/** No single Iceberg snapshot can show a table's rows correctly. Trying again does not help until the table is changed. */
public final class NotExportableException extends StoreException {
    public NotExportableException(String message) {
        super(message);
    }
}
