package io.fedcat.stores.jdbc;

import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Scans the row store of the table in a file, and prints what came of it. */
public final class SmallReader {
    private SmallReader() {}

    public static void main(String[] arguments) throws IOException {
        Table table = Json.readReply(Files.readAllBytes(Path.of(arguments[0])), Table.class);
        Source rows = table.sources().get(0);
        try (Stores stores = new Stores(StoreSettings.read(Path.of(arguments[1])));
                BatchReader batches =
                        stores.rows(table, rows).batches(SqlStoreContract.SHOWN, Projection.all(table, rows))) {
            while (batches.next() != null) {
                // Only a failure is of interest.
            }
            System.out.println("read");
        } catch (RuntimeException | OutOfMemoryError e) {
            System.out.println(e);
        }
    }
}
