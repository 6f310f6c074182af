package io.fedcat.server.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.query.Payload;
import io.fedcat.server.query.Query;
import io.fedcat.server.query.QueryRunner;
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

    private final QueryRunner queries;
    private final Semaphore room = new Semaphore(MAX_AT_ONCE);

    BackupEndpoint(QueryRunner queries) {
        this.queries = queries;
    }

    /** @param exchange a request that has passed the read barrier */
    void send(HttpExchange exchange, FormatLevel level) {
        exchange.parserLevel().requireOfClient(level, "a backup");
        if (!room.tryAcquire()) {
            throw ErrorCode.OVERLOADED.exception("this node is sending %d backups already", MAX_AT_ONCE);
        }
        Thread sender = new Thread(() -> stream(exchange), "fedcat-backup");
        sender.setDaemon(true);
        sender.start();
    }

    private void stream(HttpExchange exchange) {
        HttpServerResponse response = exchange.request().response();
        Payload backup;
        try {
            backup = queries.run(
                    Query.of(Query.Kind.BACKUP),
                    exchange.rights(),
                    exchange.requester().authorization());
        } catch (RuntimeException e) {
            room.release();
            exchange.fail(e);
            return;
        }
        try {
            response.setChunked(true)
                    .putHeader(HttpHeaders.CONTENT_TYPE, "application/octet-stream")
                    .putHeader(HttpHeaders.CACHE_CONTROL, "no-store");
            try (OutputStream out = new BufferedOutputStream(new Chunks(response), CHUNK_BYTES)) {
                backup.writeTo(out);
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
