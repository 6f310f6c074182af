package io.fedcat.stores;

import io.fedcat.stores.disk.ClassArchive;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ServiceLoader;

/** Lets a service that is starting run, on a spare thread, the code that its first caller would wait for. */
public final class WarmUp {
    private static final System.Logger LOG = System.getLogger(WarmUp.class.getName());

    private WarmUp() {}

    /** Without recorded classes this takes seconds, which a server of local tables would never win back. So it then does nothing. */
    public static void fileStores() {
        if (ClassArchive.ofThisProcess()
                .filter(archive -> Files.exists(archive.file()))
                .isPresent()) {
            for (FileStore.Provider provider : ServiceLoader.load(FileStore.Provider.class)) {
                try {
                    provider.warmUp();
                } catch (IOException | RuntimeException e) {
                    LOG.log(
                            System.Logger.Level.INFO,
                            "Could not warm up a file store, so the first answer is slower",
                            e);
                }
            }
        }
    }
}
