package io.fedcat.stores.iceberg;

import io.fedcat.stores.contract.FileStoreContract;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

class IcebergContractTest extends FileStoreContract {
    @TempDir
    Path directory;

    /** DuckDB gives a meaning to each of these characters. */
    @Override
    protected String location() {
        return directory.resolve("it's [a]*/id=7").toString();
    }
}
