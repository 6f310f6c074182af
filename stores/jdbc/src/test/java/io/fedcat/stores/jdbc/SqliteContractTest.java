package io.fedcat.stores.jdbc;

import io.fedcat.stores.contract.RowStoreContract;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

class SqliteContractTest extends RowStoreContract {
    @TempDir
    Path directory;

    /** SQLite's addresses give a meaning to each of these characters. */
    @Override
    protected String location() {
        return directory.resolve("100% rows?a=b#c").toString();
    }
}
