package io.fedcat.stores.log;

import io.fedcat.stores.contract.LogStoreContract;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

class LocalLogContractTest extends LogStoreContract {
    @TempDir
    Path directory;

    @Override
    protected String location() {
        return directory.resolve("log").toString();
    }
}
