package io.fedcat.harness.queries.live;

import io.fedcat.client.ClientOptions;
import io.fedcat.engines.rest.IcebergRestServer;
import io.fedcat.engines.rest.Listener;
import io.fedcat.local.net.Port;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.util.concurrent.CountDownLatch;

/** Does what {@code fedcat iceberg-rest} does. This module cannot start that command, which depends on it. */
public final class FrontProcess {
    static final String READY = "Serving at ";

    private FrontProcess() {}

    /** The arguments are the catalog's URLs and a port. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Listener listener = new Listener(Port.HOST, Integer.parseInt(arguments[1]), null, false);
        try (Stores stores = new Stores();
                IcebergRestServer server = new IcebergRestServer(ClientOptions.parse(arguments[0]), stores, listener)) {
            System.out.println(READY + server.url());
            new CountDownLatch(1).await();
        }
    }
}
