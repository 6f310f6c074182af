package io.fedcat.server;

import io.fedcat.model.ProcessDefaults;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.error.CatalogException;
import io.fedcat.server.runtime.BackgroundLog;
import io.fedcat.server.runtime.ConfigFile;
import io.fedcat.server.runtime.Halt;
import io.fedcat.server.runtime.OldGarbage;
import io.fedcat.server.runtime.ThreadAffinity;
import io.fedcat.server.security.ExposureCheck;
import io.fedcat.server.storage.DamagedDataException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.slf4j.LoggerFactory;

/** The process of one node. */
public final class ServerMain {
    private ServerMain() {}

    public static void main(String[] arguments) throws InterruptedException {
        ProcessDefaults.pin();
        try {
            if (arguments.length != 1) {
                throw new IOException("Expected one argument, the configuration file.");
            }
            run(Path.of(arguments[0]));
        } catch (IOException | CatalogException e) {
            System.err.println("The node cannot start: " + e);
            System.exit(1);
        }
    }

    /** Serves until the process is told to end. Leaving in order only spares its clients a wait; a kill is as safe. */
    public static void run(Path configFile) throws IOException, InterruptedException {
        start(configFile);
        new CountDownLatch(1).await();
    }

    /** Returns once the node listens. */
    public static void start(Path configFile) throws IOException, InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler(
                (thread, e) -> Halt.because("thread " + thread.getName() + " died", e));
        BackgroundLog.install();
        // Logging takes nearly as long to set up as the configuration to read, and neither needs the other.
        Thread logging = new Thread(LoggerFactory::getILoggerFactory, "fedcat-logging");
        logging.start();
        ConfigFile file = ConfigFile.open(configFile);
        NodeConfig config = file.atStart();
        logging.join();
        ExposureCheck.check(config);
        Runnable leave;
        try {
            leave = config.replica() ? ReadReplica.start(config)::leave : Server.start(file)::leave;
        } catch (DamagedDataException damaged) {
            throw Halt.because(String.valueOf(damaged.getMessage()), null);
        }
        OldGarbage.keepSmall();
        ThreadAffinity.start();
        Runtime.getRuntime().addShutdownHook(new Thread(leave, "fedcat-shutdown"));
    }
}
