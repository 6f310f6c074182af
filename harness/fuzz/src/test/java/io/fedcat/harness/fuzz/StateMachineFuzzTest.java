package io.fedcat.harness.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.fedcat.catalog.Backup;
import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.CatalogSnapshot;
import io.fedcat.catalog.Command;
import io.fedcat.catalog.Step;
import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.Json;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.server.state.Entries;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a {@link Script} holds, no replica fails on it, and all end up equal, also by way of a snapshot, a backup or a cut. */
class StateMachineFuzzTest {
    private static final Pattern NUMBER = Pattern.compile("(?<=[:,\\[])\\d+");
    private static final Pattern STRING = Pattern.compile("\"([^\"]*)\"");
    private static final long RESTORED_AT_MS = 1L << 42;

    private Catalog leader = Catalog.EMPTY;
    private Catalog follower = Catalog.EMPTY;
    private final Set<TableName> touched = new LinkedHashSet<>();
    private final List<Outcome<?>> outcomes = new ArrayList<>();
    private final List<Command> commands = new ArrayList<>();

    @FuzzTest
    void replicasSurviveAndAgree(byte[] script) throws IOException {
        StateMachineFuzzTest run = new StateMachineFuzzTest();
        run.play(Script.lines(script));

        byte[] snapshot = Script.snapshot(run.leader);
        assertThat(Script.snapshot(run.follower)).isEqualTo(snapshot);
        Catalog restored = CatalogSnapshot.read(new ByteArrayInputStream(snapshot));
        assertThat(Script.snapshot(restored)).isEqualTo(snapshot);
        for (TableName table : run.touched) {
            assertThat(readEverything(restored, table)).isEqualTo(readEverything(run.leader, table));
        }
        for (Command command : run.commands) {
            assertThat(restored.apply(command).answer())
                    .isEqualTo(run.leader.apply(command).answer());
        }
    }

    /** Or the fuzzer would start from a script that gets nowhere. */
    @Test
    void theTourIsSavedFromEndToEnd() throws IOException {
        play(Script.tour());

        assertThat(outcomes)
                .hasOnlyElementsOfType(Outcome.Saved.class)
                .hasSameSizeAs(Script.tour().stream()
                        .filter(line -> !line.startsWith("."))
                        .toList());
    }

    /** Edits of text seldom arrive at these, so each number of the tour is made one, alone and with all its equals. */
    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, -1, 0, 65_536, Integer.MAX_VALUE, Long.MAX_VALUE - 1, Long.MAX_VALUE})
    void extremeNumbers(long extreme) throws IOException {
        String tour = String.join("\n", Script.tour());
        for (MatchResult number : NUMBER.matcher(tour).results().toList()) {
            String one = tour.substring(0, number.start()) + extreme + tour.substring(number.end());
            String all = NUMBER.matcher(tour)
                    .replaceAll(each -> each.group().equals(number.group()) ? Long.toString(extreme) : each.group());
            replicasSurviveAndAgree(one.getBytes(ISO_8859_1));
            replicasSurviveAndAgree(all.getBytes(ISO_8859_1));
        }
    }

    /** As they are written in JSON, with one character for each byte. */
    static List<String> hostileTexts() {
        return List.of(
                "\\ud800",
                "\\u0000",
                "\300\257",
                "t4-" + "x".repeat(12) + "\\ud83d\\ude00".repeat(500),
                "x".repeat(128),
                "\303\251".repeat(30_000),
                "\",\"deep\":" + "[".repeat(5000));
    }

    /** Each key and each text of the tour is replaced, together with all its equals. */
    @ParameterizedTest(name = "{index}")
    @MethodSource("hostileTexts")
    void hostileText(String hostile) throws IOException {
        String tour = String.join("\n", Script.tour());
        for (String text : STRING.matcher(tour)
                .results()
                .map(MatchResult::group)
                .distinct()
                .toList()) {
            replicasSurviveAndAgree(tour.replace(text, '"' + hostile + '"').getBytes(ISO_8859_1));
        }
    }

    /** A call stream's bytes are logged as the client sent them, so a few of them are changed at random. */
    @Test
    void damagedSubmissions() throws IOException {
        Random random = new Random(1);
        List<String> tour = Script.tour();
        for (int run = 0; run < 1000; run++) {
            List<String> lines = new ArrayList<>(tour);
            int line = random.nextInt(lines.size());
            Script.submission(lines.get(line), new RequestId(0, "damaged")).ifPresent(submission -> {
                byte[] bytes = submission.bytes().clone();
                for (int edits = 1 + random.nextInt(2); edits > 0; edits--) {
                    bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                }
                lines.set(line, "#" + HexFormat.of().formatHex(bytes));
            });
            replicasSurviveAndAgree(String.join("\n", lines).getBytes(ISO_8859_1));
        }
    }

    private void play(List<String> lines) throws IOException {
        for (String line : lines) {
            Script.Proposal proposal =
                    Script.proposal(leader, line, outcomes.size()).orElse(null);
            if (proposal != null) {
                apply(proposal);
            }
        }
    }

    private void apply(Script.Proposal proposal) throws IOException {
        Step step = leader.apply(proposal.command());
        if (step.answer() instanceof Answer.Decided decided) {
            outcomes.add(decided.outcome());
            commands.add(proposal.command());
            assertThat((Object) Json.readReply(Json.write(decided.outcome()), Outcome.class))
                    .isEqualTo(decided.outcome());
            assertThat(step.catalog().apply(proposal.command()).answer())
                    .as("the answer to a retry")
                    .isEqualTo(decided);
            if (decided.outcome() instanceof Outcome.Refused<?> refused) {
                assertThat(refused.code()).as(refused.message()).isNotEqualTo(ErrorCode.INTERNAL);
                assertThat(step.catalog().version()).isEqualTo(leader.version());
            }
        }
        for (TableName changed : step.changed()) {
            checkCopies(leader.find(changed), step.catalog(), changed);
        }
        leader = step.catalog();
        follower = follower.apply(
                        Entries.decode(ByteBuffer.wrap(proposal.entry())).get(0))
                .catalog();
        touched.addAll(step.changed());
    }

    /** A table must come back the same from a JSON cut, a binary cut, a delta and a backup. */
    private static void checkCopies(@Nullable Table before, Catalog catalog, TableName name) throws IOException {
        Table table = catalog.find(name);
        if (table == null) {
            return;
        }
        Cut cut = catalog.cut(List.of(name));
        assertThat(Json.readReply(Json.write(cut), Cut.class)).isEqualTo(cut);
        Table held = before != null && before.id() == table.id() ? before : TableDelta.blank(name);
        for (CutPart part : List.of(CutPart.WHOLE, CutPart.DELTA)) {
            assertThat(CutPart.decode(new ByteReader(part.encode(held, table)), held))
                    .isEqualTo(table);
        }
        ByteArrayOutputStream backup = new ByteArrayOutputStream();
        Backup.of(catalog, "fuzz", 0).write(backup);
        Catalog restored =
                Backup.read(new ByteArrayInputStream(backup.toByteArray())).restore(RESTORED_AT_MS);
        assertThat(restored.find(name)).isEqualTo(table);
    }

    private static List<String> readEverything(Catalog catalog, TableName table) {
        List<Supplier<Object>> queries = new ArrayList<>(List.of(
                () -> catalog.cut(List.of(table)),
                () -> catalog.history(table, null, 100),
                () -> catalog.changesAfter(table, catalog.clock().horizon(), 100),
                () -> catalog.schemas(table),
                () -> catalog.retention(table),
                () -> catalog.claims(table)));
        catalog.pins().pins().forEach(pin -> queries.add(() -> catalog.cutAtPin(pin.name(), List.of(table))));
        return queries.stream().map(StateMachineFuzzTest::read).toList();
    }

    private static String read(Supplier<Object> query) {
        try {
            return new String(Json.write(query.get()), UTF_8);
        } catch (CatalogException refusal) {
            assertThat(refusal.problem().code()).isEqualTo(ErrorCode.UNKNOWN_TABLE);
            return refusal.problem().toString();
        }
    }
}
