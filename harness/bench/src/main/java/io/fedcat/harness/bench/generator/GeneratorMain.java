package io.fedcat.harness.bench.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.ProcessDefaults;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.SocketException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A generator's process: {@code HOST PORT SEATS}. It ends when its coordinator hangs up. */
public final class GeneratorMain {
    private static final Logger LOG = LoggerFactory.getLogger(GeneratorMain.class);

    private final Link link;

    private GeneratorMain(Link link) {
        this.link = link;
    }

    public static void main(String[] arguments) throws IOException {
        ProcessDefaults.pin();
        try (Link link = new Link(new Socket(arguments[0], Integer.parseInt(arguments[1])))) {
            new GeneratorMain(link).serve(Json.read(arguments[2].getBytes(UTF_8), Seats.class));
        } catch (EOFException | SocketException hungUp) {
            // Exiting in order would wait for thousands of clients' threads and connections.
            Runtime.getRuntime().halt(hungUp instanceof ConnectException ? fail(hungUp) : 0);
        }
    }

    private static int fail(IOException why) {
        LOG.error("Found no coordinator to join: {}", why.getMessage());
        return 1;
    }

    private void serve(Seats seats) throws IOException {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> report(failure));
        ExecutorService orders = Threads.single("orders");
        Message message = link.receive();
        Generator generator = new Generator((Message.Prepare) message, seats, link, this::report);
        for (; ; message = link.receive()) {
            if (message instanceof Message.Known known) {
                generator.hear(known);
            } else if (message instanceof Message.Evidence evidence) {
                generator.hear(evidence);
            } else {
                Message order = message;
                orders.execute(() -> obey(generator, order));
            }
        }
    }

    private void obey(Generator generator, Message order) {
        try {
            generator.obey(order);
            link.send(new Message.Done());
        } catch (RuntimeException | InterruptedException e) {
            report(e);
        }
    }

    private void report(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (!(cause instanceof CatalogException)) {
            LOG.error("The generator failed", cause);
        }
        link.send(new Message.Failed(String.valueOf(cause)));
    }
}
