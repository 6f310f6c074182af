package io.fedcat.client;

import io.fedcat.client.transport.Call;
import io.fedcat.client.transport.Query;
import io.fedcat.client.transport.Reply;
import io.fedcat.client.transport.Transport;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.report.Clock;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One node's backup on its way into a file. Two nodes' bytes differ, so the nodes are asked strictly in turn. */
final class BackupDownload {
    private static final int TRIES_PER_NODE = 3;
    private static final Call CLOCK = Call.read(new Query("/v1/clock"));

    private final OutputStream out;
    private @Nullable IOException unwritten;

    private BackupDownload(Path file) {
        try {
            out = Files.newOutputStream(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** @param patience how long each try waits for the catalog to serve */
    static CompletableFuture<Void> fromAnyNode(Transport caller, Path file, Duration patience, int tried) {
        return caller.json(CLOCK, Clock.class)
                // Not at once, since a patient call would not pass over a frozen node.
                .exceptionallyCompose(failure -> caller.json(CLOCK.taking(patience), Clock.class))
                .thenCompose(serving -> caller.knownNodes())
                .thenCompose(nodes -> new BackupDownload(file)
                        .from(caller, nodes.get(tried % nodes.size()))
                        .exceptionallyCompose(failure -> tried + 1 < TRIES_PER_NODE * nodes.size()
                                        && Problem.of(failure).code() == ErrorCode.UNAVAILABLE
                                ? fromAnyNode(caller, file, patience, tried + 1)
                                : CompletableFuture.failedFuture(failure)));
    }

    private CompletableFuture<Void> from(Transport caller, URI node) {
        CompletableFuture<Reply> reply = caller.call(Call.download(new Query("/v1/backup"), node, this::write));
        return reply.handle((any, anyFailure) -> reply)
                .thenCompose(ended -> {
                    close();
                    return ended;
                })
                .thenAccept(Reply::bodyIfOk);
    }

    private void write(byte[] part) {
        try {
            out.write(part);
        } catch (IOException e) {
            unwritten = e;
            throw new UncheckedIOException(e);
        }
    }

    /** A full disk is reported as that, and not as the node's failure. */
    private void close() {
        try (out) {
            if (unwritten != null) {
                throw unwritten;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
