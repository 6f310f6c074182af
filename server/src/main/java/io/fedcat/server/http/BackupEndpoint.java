package io.fedcat.server.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.catalog.Backup;
import io.fedcat.catalog.Catalog;
import io.fedcat.model.error.ErrorCode;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends backups. Each is encoded on a thread of its own, only as fast as its client reads, and nothing waits for it. */
final class BackupEndpoint {
    private static final Logger LOG = LoggerFactory.getLogger(BackupEndpoint.class);
    private static final int MAX_AT_ONCE = 2;
    private static final int CHUNK_BYTES = 128 << 10;

    /** A frozen client must not keep an old catalog in memory. */
    private static final long PATIENCE_SECONDS = 30;

    private final String cluster;
    private final Semaphore room = new Semaphore(MAX_AT_ONCE);

    BackupEndpoint(String cluster) {
        this.cluster = cluster;
    }

    void send(HttpExchange exchange, Catalog fresh) {
        if (!room.tryAcquire()) {
            throw ErrorCode.OVERLOADED.exception("this node is sending %d backups already", MAX_AT_ONCE);
        }
        Backup backup = Backup.of(fresh, cluster, System.currentTimeMillis());
        HttpServerResponse response = exchange.request().response();
        Thread sender = new Thread(() -> stream(backup, response), "fedcat-backup");
        sender.setDaemon(true);
        sender.start();
    }

    private void stream(Backup backup, HttpServerResponse response) {
        try {
            response.setChunked(true)
                    .putHeader(HttpHeaders.CONTENT_TYPE, "application/octet-stream")
                    .putHeader(HttpHeaders.CACHE_CONTROL, "no-store");
            try (OutputStream out = new BufferedOutputStream(new Chunks(response), CHUNK_BYTES)) {
                backup.write(out);
            }
            response.end();
        } catch (IOException | RuntimeException e) {
            LOG.warn("Gave up sending a backup: {}", e.toString());
            response.reset();
        } finally {
            room.release();
        }
    }

    private static final class Chunks extends OutputStream {
        private final HttpServerResponse response;

        Chunks(HttpServerResponse response) {
            this.response = response;
        }

        @Override
        public void write(int oneByte) throws IOException {
            write(new byte[] {(byte) oneByte});
        }

        @Override
        public void write(byte[] bytes, int from, int length) throws IOException {
            Future<Void> sent = response.write(Buffer.buffer(length).appendBytes(bytes, from, length));
            try {
                sent.toCompletionStage().toCompletableFuture().get(PATIENCE_SECONDS, SECONDS);
            } catch (InterruptedException | ExecutionException | TimeoutException e) {
                throw new IOException("the client stopped reading it", e);
            }
        }
    }
}
