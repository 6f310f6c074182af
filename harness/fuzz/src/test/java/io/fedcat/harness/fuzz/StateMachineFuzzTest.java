package io.fedcat.harness.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.CatalogSnapshot;
import io.fedcat.catalog.Step;
import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.TableName;
import io.fedcat.server.state.Entries;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a {@link Script} holds, no replica fails on it, and all end up equal, also by way of a snapshot. */
class StateMachineFuzzTest {
    private static final Pattern NUMBER = Pattern.compile("(?<=[:,\\[])\\d+");

    private Catalog leader = Catalog.EMPTY;
    private Catalog follower = Catalog.EMPTY;
    private final Set<TableName> touched = new LinkedHashSet<>();
    private final List<Outcome<?>> outcomes = new ArrayList<>();

    @FuzzTest
    void replicasSurviveAndAgree(byte[] script) throws IOException {
        StateMachineFuzzTest run = new StateMachineFuzzTest();
        run.play(Script.lines(script));

        byte[] snapshot = Script.snapshot(run.leader);
        assertThat(Script.snapshot(run.follower)).isEqualTo(snapshot);
        Catalog restored = CatalogSnapshot.read(new ByteArrayInputStream(snapshot));
        assertThat(Script.snapshot(restored)).isEqualTo(snapshot);
        run.touched.forEach(table -> readEverything(restored, table));
    }

    /** Or the fuzzer would start from a script that gets nowhere. */
    @Test
    void theTourIsSavedFromEndToEnd() {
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

    private void play(List<String> lines) {
        for (String line : lines) {
            Script.proposal(leader, line, outcomes.size()).ifPresent(this::apply);
        }
    }

    private void apply(Script.Proposal proposal) {
        Step step = leader.apply(proposal.command());
        if (step.answer() instanceof Answer.Decided decided) {
            outcomes.add(decided.outcome());
            Json.write(decided.outcome());
            if (decided.outcome() instanceof Outcome.Refused<?> refused) {
                assertThat(refused.code()).as(refused.message()).isNotEqualTo(ErrorCode.INTERNAL);
                assertThat(step.catalog().version()).isEqualTo(leader.version());
            }
        }
        leader = step.catalog();
        follower = follower.apply(
                        Entries.decode(ByteBuffer.wrap(proposal.entry())).get(0))
                .catalog();
        touched.addAll(step.changed());
    }

    private static void readEverything(Catalog catalog, TableName table) {
        read(() -> catalog.history(table, null, 100));
        read(() -> catalog.changesAfter(table, catalog.clock().horizon(), 100));
        read(() -> catalog.retention(table));
        read(() -> catalog.claims(table));
        catalog.pins().pins().forEach(pin -> read(() -> catalog.cutAtPin(pin.name(), List.of(table))));
        if (catalog.find(table) != null) {
            Cut cut = catalog.cut(List.of(table));
            assertThat(Json.readReply(Json.write(cut), Cut.class)).isEqualTo(cut);
        }
    }

    private static void read(Supplier<Object> query) {
        try {
            Json.write(query.get());
        } catch (CatalogException refusal) {
            assertThat(refusal.problem().code()).isEqualTo(ErrorCode.UNKNOWN_TABLE);
        }
    }
}
