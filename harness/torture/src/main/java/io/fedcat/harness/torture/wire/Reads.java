package io.fedcat.harness.torture.wire;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event;
import io.fedcat.harness.torture.history.Event.ClaimsRead;
import io.fedcat.harness.torture.history.Event.ClockRead;
import io.fedcat.harness.torture.history.Event.Demand;
import io.fedcat.harness.torture.history.Event.FailedRead;
import io.fedcat.harness.torture.history.Event.HistoryRead;
import io.fedcat.harness.torture.history.Event.PinsRead;
import io.fedcat.harness.torture.history.Event.RetentionRead;
import io.fedcat.harness.torture.history.Event.Stall;
import io.fedcat.harness.torture.history.Event.TablesRead;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.model.access.Secret;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.ClaimList;
import io.fedcat.model.report.Clock;
import io.fedcat.model.report.History;
import io.fedcat.model.report.PinList;
import io.fedcat.model.report.TableList;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.TableName;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.RequestOptions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The catalog's reads over plain HTTP, each recorded. A read that fails is empty. */
public final class Reads {
    public record Backup(Call call, Buffer bytes) {}

    private static final long STALL_MICROS = 200_000;

    private final Http http;
    private final Recorder recorder;

    public Reads(Http http, Recorder recorder) {
        this.http = http;
        this.recorder = recorder;
    }

    public CompletableFuture<Optional<Cut>> cut(String client, Node node, List<TableName> tables) {
        return cut(client, node, tables, null);
    }

    public CompletableFuture<Optional<Cut>> cut(
            String client, Node node, List<TableName> tables, @Nullable String pin) {
        String uri = (pin == null ? "/v1/cut?" : "/v1/cut?pin=" + pin + "&")
                + tables.stream().map(table -> "table=" + table).collect(Collectors.joining("&"));
        return read(client, node, uri, Cut.class, (call, cut) -> recorder.recordCut(call, pin, cut));
    }

    /** A cut on a new connection. If it is turned away for overload, it must be told when to come back. */
    public CompletableFuture<Optional<Cut>> cutAsNewcomer(String client, Node node, TableName table) {
        String uri = "/v1/cut?table=" + table;
        CompletableFuture<Http.Reply> answer = http.getAsNewcomer(client, node, uri)
                .thenApply(reply -> {
                    Call call = reply.call();
                    if (call.status() != Call.OK && reply.problem() == ErrorCode.OVERLOADED) {
                        String hint = reply.headers().get("retry-after");
                        recorder.record(new Demand(
                                Promise.OVERLOAD_IS_TOLD,
                                "whole seconds in Retry-After from " + node.name() + "; found " + hint,
                                call.sent(),
                                call.received(),
                                hint != null && hint.matches("[1-9][0-9]*")));
                    }
                    return reply;
                });
        return read(answer, uri, Cut.class, (call, cut) -> recorder.recordCut(call, null, cut));
    }

    public CompletableFuture<Optional<Clock>> clock(String client, Node node) {
        return readInto(client, node, "/v1/clock", Clock.class, ClockRead::new);
    }

    public CompletableFuture<Optional<PinList>> pins(String client, Node node) {
        return readInto(client, node, "/v1/pins", PinList.class, PinsRead::new);
    }

    public CompletableFuture<Optional<TableList>> tables(String client, Node node, String namespace) {
        return readInto(client, node, "/v1/tables?namespace=" + namespace, TableList.class, TablesRead::new);
    }

    public CompletableFuture<Optional<ClaimList>> claims(String client, Node node, TableName table) {
        String uri = "/v1/tables/" + table + "/claims";
        return readInto(client, node, uri, ClaimList.class, (call, list) -> new ClaimsRead(call, table, list));
    }

    public CompletableFuture<Optional<Retention>> retention(String client, Node node, TableName table) {
        String uri = "/v1/tables/" + table + "/retention";
        return readInto(client, node, uri, Retention.class, (call, kept) -> new RetentionRead(call, table, kept));
    }

    public CompletableFuture<Optional<History>> changes(
            String client, Node node, TableName table, long after, int limit) {
        String uri = "/v1/tables/%s/history?after=%d&limit=%d&wait_ms=300".formatted(table, after, limit);
        return readInto(
                client,
                node,
                uri,
                History.class,
                (call, history) -> new HistoryRead(call, table, after, limit, history));
    }

    /** It is recorded only if it fails. What a backup holds shows when it is restored. */
    public CompletableFuture<Optional<Backup>> backup(String client, Node node) {
        String uri = "/v1/backup";
        return http.get(client, node, uri).thenApply(reply -> {
            if (reply.call().status() == Call.OK) {
                return Optional.of(new Backup(reply.call(), reply.body()));
            }
            recorder.record(new FailedRead(reply.call(), uri, reply.problem()));
            return Optional.empty();
        });
    }

    /** Asks for a cut with another key than the run's. It may be turned away, so it is not recorded. */
    public CompletableFuture<Call> tryKey(String client, Node node, TableName table, Secret secret) {
        RequestOptions request = new RequestOptions()
                .setURI("/v1/cut?table=" + table)
                .putHeader("authorization", "Bearer " + secret.text());
        return http.send(client, node, request, Buffer.buffer()).thenApply(Http.Reply::call);
    }

    /** Asks a node for its health, and records a stall unless it answers promptly. */
    public void feelPulse(Node node) {
        Call call = http.get("pulse", node, "/healthz").join().call();
        if (call.status() != Call.OK || call.received() - call.sent() > STALL_MICROS) {
            recorder.record(new Stall(node.name(), call.sent(), call.received()));
        }
    }

    private <T> CompletableFuture<Optional<T>> readInto(
            String client, Node node, String uri, Class<T> type, BiFunction<Call, T, Event> event) {
        return read(client, node, uri, type, (call, value) -> recorder.record(event.apply(call, value)));
    }

    private <T> CompletableFuture<Optional<T>> read(
            String client, Node node, String uri, Class<T> type, BiConsumer<Call, T> record) {
        return read(http.get(client, node, uri), uri, type, record);
    }

    private <T> CompletableFuture<Optional<T>> read(
            CompletableFuture<Http.Reply> answer, String uri, Class<T> type, BiConsumer<Call, T> record) {
        return answer.thenApply(reply -> {
                    if (reply.call().status() != Call.OK) {
                        recorder.record(new FailedRead(reply.call(), uri, reply.problem()));
                        return Optional.<T>empty();
                    }
                    T value = reply.as(type);
                    record.accept(reply.call(), value);
                    return Optional.of(value);
                })
                .exceptionally(garbled -> {
                    recorder.recordUnmet(Promise.TRUE_ERRORS, "a readable reply to " + uri + "; found " + garbled);
                    return Optional.empty();
                });
    }
}
