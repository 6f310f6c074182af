package io.fedcat.cli.cluster;

import io.fedcat.server.ServerMain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "server", description = "Run one node, until it is stopped. It logs to standard error.")
public final class ServerCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "See docs/operating.md.")
    Path config;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ServerMain.run(config);
        return 0;
    }
}
