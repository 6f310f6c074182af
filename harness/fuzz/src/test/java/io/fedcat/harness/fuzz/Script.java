package io.fedcat.harness.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.CatalogSnapshot;
import io.fedcat.catalog.Command;
import io.fedcat.model.access.Identity;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.RequestKind;
import io.fedcat.model.request.Submission;
import io.fedcat.server.state.AttributedRequest;
import io.fedcat.server.state.Entries;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Requests as text that a fuzzer can edit and a person can read. A line is a digit for the {@link RequestKind} and then
 * its JSON, or {@code #} and a call stream's submission in hexadecimal. A line of dots lets time pass, ten times as much for each dot.
 */
final class Script {
    static final List<RequestKind> KINDS = List.of(RequestKind.values());

    private static final long RETENTION_MS = 5000;
    private static final int MAX_DOTS = 7;

    private Script() {}

    static List<String> lines(byte[] script) {
        return new String(script, ISO_8859_1).lines().toList();
    }

    /** A script that makes every kind of change and is never refused. */
    static List<String> tour() {
        try (InputStream in = Script.class.getResourceAsStream("StateMachineFuzzTestInputs/tour")) {
            return lines(in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Empty if a node would turn the line away. Any other failure is a finding. */
    static Optional<Submission> submission(String line, RequestId id) {
        if (line.matches("#(\\p{XDigit}{2})*+")) {
            return ifValid(() -> Submission.decode(HexFormat.of().parseHex(line.substring(1))));
        }
        int kind = line.isEmpty() ? -1 : line.charAt(0) - '0';
        if (kind < 0 || kind >= KINDS.size()) {
            return Optional.empty();
        }
        byte[] json = line.substring(1).getBytes(ISO_8859_1);
        return ifValid(() -> Json.read(json, KINDS.get(kind).type())).map(request -> {
            Submission submission = Submission.of(id, request);
            assertThat(submission.request()).isEqualTo(request);
            return submission;
        });
    }

    private static <T> Optional<T> ifValid(Supplier<T> parse) {
        try {
            return Optional.of(parse.get());
        } catch (CatalogException malformed) {
            return Optional.empty();
        }
    }

    /** What a leader would apply for this line, and what it would log for its followers. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Proposal(Command command, byte[] entry) {}

    static Optional<Proposal> proposal(Catalog catalog, String line, int number) {
        long now = catalog.clock().clockMs();
        if (line.startsWith(".")) {
            long elapsedMs = (long) Math.pow(10, Math.min(line.length(), MAX_DOTS));
            Command.Tick tick = new Command.Tick(now + elapsedMs, catalog.version(), RETENTION_MS);
            return Optional.of(new Proposal(tick, Entries.tick(tick)));
        }
        return submission(line, new RequestId(now, "line" + number))
                .map(request -> new AttributedRequest(Identity.ANYONE, request))
                .map(sent -> {
                    byte[] entry = Entries.submit(now, List.of(sent));
                    return new Proposal(
                            Entries.decode(ByteBuffer.wrap(entry), List.of(sent.submission()))
                                    .get(0),
                            entry);
                });
    }

    static byte[] snapshot(Catalog catalog) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            CatalogSnapshot.write(catalog, bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }
}
