package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static io.fedcat.catalog.Fixture.assertRefused;
import static io.fedcat.catalog.budget.Capacity.NO_LIMIT;
import static io.fedcat.model.error.ErrorCode.OVER_BUDGET;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.budget.Capacity;
import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Identity;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.ForgetDeparture;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.RenewPin;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.retention.Pin;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The state machine refuses what the voters could not hold, and no namespace can take all of it. */
class BudgetTest {
    private static final long MIB = 1 << 20;
    private static final String LONG_TEXT = "a".repeat(Limits.TEXT_LENGTH);

    private final Fixture f = new Fixture();
    private final Identity mallory = adminOf("sandbox");
    private final Identity ana = adminOf("tidewater");
    private int ids;

    @Test
    void oneNamespacesTablesLeaveRoomForAnothers() {
        limitTo(NO_LIMIT, 4 * MIB);

        assertRefused(flood(mallory, i -> create("sandbox.t" + i, 256)), OVER_BUDGET, "'sandbox'", "larger heaps");

        submit(ana, create("tidewater.more", 256)).orThrow();
        f.publish("log", 0, 10);
    }

    @Test
    void aDetachedLogIsChargedForTheColumnsThatItKeeps() {
        Fixture earlier = new Fixture(FormatLevel.LEVEL_13);
        String fields = IntStream.range(0, 500)
                .mapToObj(i -> "f".repeat(100) + i + ": long")
                .collect(Collectors.joining(", "));
        earlier.save(earlier.alter(new SchemaEdit.Add("payload", ColumnType.parse("struct<" + fields + ">"))));
        for (int i = 0; i < 40; i++) {
            if (i == 20) {
                earlier.apply(new Command.Tick(0, 0, Fixture.RETENTION_MS).raisingTo(FormatLevel.LEVEL_14));
            }
            earlier.save(new AttachSource(EVENTS, earlier.schemaId(), SourceSpec.log("log" + i, "/log" + i, 1)));
            earlier.publish("log" + i, 0, 1);
            earlier.save(new DetachSource(EVENTS, earlier.schemaId(), "log" + i, true));
            earlier.publish("log", 0, i + 1);
        }
        earlier.outwaitRetention();
        byte[] snapshot = Snapshots.of(earlier.catalog);

        assertThat(earlier.catalog.state().tables().allDefinitions())
                .isGreaterThan(snapshot.length)
                .isEqualTo(Snapshots.restore(snapshot).state().tables().allDefinitions());
    }

    @Test
    void aFullCatalogTakesNoTableButCanShrinkAndStillTakesWrites() {
        limitTo(NO_LIMIT, 4 * MIB);
        long schemaId = f.submit(create("sandbox.first", 256)).orThrow().version();

        assertRefused(flood(Identity.ANYONE, i -> create("sandbox.t" + i, 256)), OVER_BUDGET, "fit in 1024 KiB");

        f.publish("rows", 0, 10);
        f.save(f.copy("rows", 0, 10));
        limitTo(NO_LIMIT, MIB);
        f.save(new DropTable(TableName.parse("sandbox.first"), schemaId));
    }

    @Test
    void addedLanesAreCharged() {
        limitTo(NO_LIMIT, 4 * MIB);

        f.refuse(OVER_BUDGET, new AddLanes(EVENTS, f.schemaId(), "log", 4, LaneVector.of(new long[60_000])));
    }

    /** Each change copies the whole log's lanes, so a thousand of them would keep every voter busy for a minute. */
    @Test
    void oneCommitCannotAddLanesToLargeLogsWithoutEnd() {
        TableName name = TableName.parse("sandbox.t");
        long schemaId = f.submit(create("sandbox.t", 60_000)).orThrow().version();
        Change[] changes = IntStream.range(0, 1024)
                .mapToObj(i -> new AddLanes(name, schemaId, "log", 60_000 + i, LaneVector.of(1)))
                .toArray(Change[]::new);

        assertRefused(f.submit(Commit.of("mallory", changes)), ErrorCode.TOO_LARGE);
    }

    @Test
    void whatWritesLeaveBehindMayUseTheRoomOfDefinitionsButNoMore() {
        limitTo(NO_LIMIT, 256 << 10);
        f.publish("log", 0, 5000);

        assertRefused(
                flood(Identity.ANYONE, i -> {
                    f.tick(10);
                    return Commit.of("mover", f.copy("log", 0, i + 1));
                }),
                OVER_BUDGET,
                "folders");

        assertThat(f.manifests().size()).isGreaterThan(400);
        assertRefused(f.submit(create("sandbox.t", 1)), OVER_BUDGET);
        f.save(f.fold(f.claim("files", ClaimKind.WRITE), f.schemaId(), f.manifests()));
        f.save(f.copy("log", 0, 5000));
    }

    @Test
    void oneNamespacesClaimsAndGrantsLeaveRoomForAnothers() {
        f.submit(create("sandbox.t", 5000)).orThrow();
        limitTo(NO_LIMIT, 4 * MIB);
        TableName own = TableName.parse("sandbox.t");

        assertRefused(flood(mallory, i -> claim(own, i)), OVER_BUDGET, "claims of 'sandbox'");
        assertRefused(
                flood(mallory, i -> grant("p" + i, Privilege.READ, "sandbox.t")), OVER_BUDGET, "grants of 'sandbox'");

        submit(ana, claim(EVENTS, 0)).orThrow();
        submit(ana, grant("bob", Privilege.READ, "tidewater")).orThrow();
    }

    @Test
    void aFloodOfHistoryStopsOnlyItsOwnNamespaceAndEndsNoPin() {
        f.submit(create("sandbox.t", 1)).orThrow();
        TableName own = TableName.parse("sandbox.t");
        long token = submit(mallory, claim(own, 0)).orThrow().claim().token();
        Commit filler = Commit.of(LONG_TEXT, new Publish(own, "log", token, 0, List.of(LaneRange.of(0, 0, 0))));
        limitTo(4 * MIB, NO_LIMIT);
        Pin pin = submit(ana, new TakePin("report", null, "ana", Limits.TTL_MS))
                .orThrow()
                .pin();

        Outcome<?> refusal = flood(mallory, i -> {
            f.tick(1);
            return filler;
        });
        f.outwaitRetention();

        assertRefused(refusal, OVER_BUDGET, "history of 'sandbox'", "fedcat pin release");
        submit(ana, create("tidewater.more", 1)).orThrow();
        assertThat(f.catalog.pins().pins()).containsExactly(pin);
        assertThat(f.horizon()).isEqualTo(pin.version());

        submit(ana, new ReleasePin("report")).orThrow();
        f.tick(0);
        submit(mallory, filler).orThrow();
    }

    @Test
    void aPinIsGrantedOnlyForAsLongAsItsHistoryWillFit() {
        long token = f.claim("log", ClaimKind.WRITE);
        Commit filler = Commit.of(LONG_TEXT, new Publish(EVENTS, "log", token, 0, List.of(LaneRange.of(0, 0, 0))));
        IntStream.range(0, 1024).forEach(i -> f.submit(filler).orThrow());
        limitTo(40 * MIB, NO_LIMIT);
        long hourMs = 3_600_000;

        assertRefused(f.submit(new TakePin("day", null, "job", Limits.TTL_MS)), OVER_BUDGET, "ms fits");
        Pin hour = f.submit(new TakePin("hour", null, "job", hourMs)).orThrow().pin();
        assertRefused(f.submit(new RenewPin("hour", Limits.TTL_MS)), OVER_BUDGET);
        assertThat(f.catalog.pins().pins()).containsExactly(hour);

        limitTo(MIB, NO_LIMIT);
        f.submit(new TakePin("within", null, "job", hourMs - 1)).orThrow();
    }

    @Test
    void oneNamespacesCommitsGetNobodysPinRefused() {
        Commit filler = fillerOf(mallory, "sandbox.t");
        limitTo(8 * MIB, NO_LIMIT);
        submit(ana, new TakePin("report", null, "ana", 10 * Fixture.RETENTION_MS))
                .orThrow();

        assertRefused(flood(mallory, i -> afterATick(filler)), OVER_BUDGET, "history of 'sandbox'");
        submit(ana, new RenewPin("report", Limits.TTL_MS - 1)).orThrow();
        f.submit(new TakePin("backup", null, "operator", Limits.TTL_MS)).orThrow();

        // The flood is no longer recent, but the pins still hold more of it than is planned for.
        f.outwaitRetention();
        submit(ana, new RenewPin("report", Limits.TTL_MS)).orThrow();
    }

    @Test
    void theOnlyNamespaceIsStillKeptFromAPinThatWouldStopItsCommits() {
        Commit filler = fillerOf(ana, "tidewater.t");
        IntStream.range(0, 1024).forEach(i -> submit(ana, filler).orThrow());
        limitTo(40 * MIB, NO_LIMIT);

        assertRefused(submit(ana, new TakePin("day", null, "job", Limits.TTL_MS)), OVER_BUDGET, "ms fits");
    }

    @Test
    void theWriterOfOneTableLeavesRoomForItsNeighbours() {
        TableName own = TableName.parse("tidewater.scratch");
        long schemaId = f.submit(create(own.toString(), 2000)).orThrow().version();
        f.submit(grant("eve", Privilege.ADMIN, own.toString())).orThrow();
        f.submit(grant("pool", Privilege.WRITE, "*")).orThrow();
        Identity eve = new Identity("eve", List.of(), "");
        Identity pool = new Identity("pool", List.of(), "");
        limitTo(8 * MIB, 8 * MIB);

        assertRefused(flood(eve, i -> claim(own, i)), OVER_BUDGET, "claims of 'eve'");
        submit(pool, claim(EVENTS, 0)).orThrow();

        assertRefused(flood(eve, i -> grant("p" + i, Privilege.READ, own.toString())), OVER_BUDGET);
        submit(ana, grant("q".repeat(20), Privilege.READ, own.toString())).orThrow();

        LaneVector lanes = LaneVector.of(new long[100]);
        assertRefused(
                flood(eve, i -> Commit.of("eve", new AddLanes(own, schemaId, "log", 2000 + 100 * i, lanes))),
                OVER_BUDGET,
                own.toString());
        submit(ana, create("tidewater.more", 256)).orThrow();

        long token = f.catalog.claims(own).claims().get(0).token();
        Commit filler = Commit.of(LONG_TEXT, new Publish(own, "log", token, 0, List.of(LaneRange.of(0, 0, 0))));
        assertRefused(flood(eve, i -> afterATick(filler)), OVER_BUDGET, "history");
        submit(ana, Commit.of(LONG_TEXT, Fixture.create(TableName.parse("tidewater.last"), 1)))
                .orThrow();
    }

    @Test
    void theWriterOfOneTableLeavesHistoryAndGrantsForTheWriterOfAnother() {
        for (String name : List.of("eve", "bob")) {
            f.submit(grant(name, Privilege.ADMIN, "tidewater." + name)).orThrow();
        }
        Identity eve = new Identity("eve", List.of(), "");
        Identity bob = new Identity("bob", List.of(), "");
        Commit eves = fillerOf(eve, "tidewater.eve");
        Commit bobs = fillerOf(bob, "tidewater.bob");
        limitTo(8 * MIB, 8 * MIB);

        assertRefused(flood(eve, i -> grant("p" + i, Privilege.READ, "tidewater.eve")), OVER_BUDGET);
        submit(bob, grant("q".repeat(20), Privilege.READ, "tidewater.bob")).orThrow();

        assertRefused(flood(eve, i -> afterATick(eves)), OVER_BUDGET, "history");
        IntStream.range(0, 10).forEach(i -> submit(bob, afterATick(bobs)).orThrow());
    }

    @Test
    void droppedSourcesAreChargedUntilTheyAreForgotten() {
        limitTo(NO_LIMIT, 4 * MIB);
        TableName name = TableName.parse("sandbox." + "t".repeat(Limits.NAME_LENGTH));
        List<SourceSpec> logs = IntStream.range(0, Limits.SOURCES_PER_TABLE)
                .mapToObj(i -> SourceSpec.log("s" + i, "/" + i + "a".repeat(1000), 1))
                .toList();
        Commit create = Commit.of("mallory", new CreateTable(name, Fixture.COLUMNS, logs));

        Outcome<?> refusal = flood(mallory, i -> {
            if (i > 0) {
                submit(mallory, Commit.of("mallory", new DropTable(name, f.catalog.version())))
                        .orThrow();
            }
            return create;
        });

        assertRefused(refusal, OVER_BUDGET, "dropped sources of 'sandbox'");
        f.save(new DetachSource(EVENTS, f.schemaId(), "rows", false));
        f.outwaitRetention();
        f.catalog
                .retention(name)
                .departed()
                .forEach(freed -> f.submit(new ForgetDeparture(name, freed.version(), freed.source()))
                        .orThrow());
        f.tick(Limits.DEPARTED_FOR_MS);
        submit(mallory, create).orThrow();
    }

    @Test
    void oneTablesDroppedSourcesLeaveRoomForItsNeighbours() {
        TableName own = TableName.parse("tidewater.scratch");
        f.submit(grant("eve", Privilege.ALTER, own.toString())).orThrow();
        Identity eve = new Identity("eve", List.of(), "");
        limitTo(NO_LIMIT, 4 * MIB);
        List<SourceSpec> log = List.of(SourceSpec.log("log", "/" + "a".repeat(1000), 1));

        Outcome<?> refusal = flood(eve, i -> {
            if (i > 0) {
                submit(eve, Commit.of("eve", new DropTable(own, f.catalog.version())))
                        .orThrow();
            }
            return Commit.of("eve", new CreateTable(own, Fixture.COLUMNS, log));
        });

        assertRefused(refusal, OVER_BUDGET, own.toString());
        submit(ana, create("tidewater.more", 256)).orThrow();
    }

    @Test
    void onePrincipalsPinsLeaveRoomForAnothers() {
        limitTo(NO_LIMIT, 16 * MIB);

        assertRefused(
                flood(mallory, i -> new TakePin("m" + i, null, LONG_TEXT, 1000)), OVER_BUDGET, "pins of 'sandbox'");

        submit(ana, new TakePin("report", null, LONG_TEXT, 1000)).orThrow();
        assertRefused(flood(Identity.ANYONE, i -> new TakePin("a" + i, null, LONG_TEXT, 1000)), OVER_BUDGET, "256 KiB");
    }

    /** The budgets judge only what has been built, and building may itself take more than the heap has. */
    @Test
    void aCommitIsRefusedBeforeItHasBuiltMoreThanTheHeapHasRoomFor() {
        limitTo(NO_LIMIT, 4 * MIB);
        Change[] tables = IntStream.range(0, 100)
                .mapToObj(i -> Fixture.create(TableName.parse("sandbox.t" + i), 5000))
                .toArray(Change[]::new);

        assertRefused(submit(mallory, Commit.of("mallory", tables)), OVER_BUDGET, "changes[2]", "fewer tables at once");
    }

    @Test
    void aFloodOfOutcomesMakesOnlyItsOwnPrincipalsIdsForgotten() {
        limitTo(NO_LIMIT, 16 * MIB);
        RequestId id = new RequestId(f.now(), "once");
        Commit commit = create("tidewater.more", 1);
        Outcome<?> first = send(ana, id, commit);
        Request<?> large = new RenewClaims(
                LongStream.range(-RenewClaims.MAX_TOKENS, 0).boxed().toList());
        RequestId own = new RequestId(f.now(), "own");
        send(mallory, own, large);

        IntStream.range(0, 2000).forEach(i -> {
            f.tick(100);
            submit(mallory, large);
        });

        assertThat(send(ana, id, commit)).isEqualTo(first);
        assertThat(send(mallory, own, large)).isInstanceOf(Outcome.Unknown.class);
    }

    @Test
    void anIdThatTheBudgetPushedOutIsForgottenForEveryPrincipal() {
        limitTo(NO_LIMIT, 16 * MIB);
        Request<?> small = new RenewClaims(List.of(0L));
        Request<?> large = new RenewClaims(
                LongStream.range(-RenewClaims.MAX_TOKENS, 0).boxed().toList());
        RequestId id = new RequestId(f.now(), "once");
        RequestId kept = new RequestId(f.now(), "kept");
        RequestId fresh = new RequestId(f.now(), "fresh");
        send(mallory, id, small);
        Outcome<?> first = send(ana, kept, small);
        IntStream.range(0, 300).forEach(i -> submit(mallory, large));
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));

        assertThat(send(mallory, id, small)).isInstanceOf(Outcome.Unknown.class);
        assertThat(send(ana, id, small)).isInstanceOf(Outcome.Unknown.class);
        assertThat(send(ana, fresh, small)).isInstanceOf(Outcome.Saved.class);

        // Now the hashes outgrow their share too.
        IntStream.range(0, 2500).forEach(i -> {
            f.tick(250);
            submit(mallory, large);
        });
        assertThat(send(ana, id, small)).isInstanceOf(Outcome.Unknown.class);
        assertThat(send(ana, kept, small)).isEqualTo(first);
        assertThat(submit(ana, small)).isInstanceOf(Outcome.Saved.class);
    }

    /** It chooses both ids, which takes 2^16 hashes in place of 2^32. */
    @ParameterizedTest
    @ValueSource(ints = {16, 17})
    void aRequestIsNotTakenForOneThatWasPushedOutAndSharesHalfOfItsDigest(int level) {
        f.catalog = new Fixture(new FormatLevel(level)).catalog;
        Stream.of("sandbox", "tidewater").forEach(this::adminOf);
        limitTo(NO_LIMIT, 16 * MIB);
        Request<?> small = new RenewClaims(List.of(0L));
        Request<?> large = new RenewClaims(
                LongStream.range(-RenewClaims.MAX_TOKENS, 0).boxed().toList());
        Map<Integer, RequestId> byHalf = new HashMap<>();
        RequestId id;
        RequestId twin;
        do {
            id = new RequestId(f.now(), "guess" + byHalf.size());
            twin = byHalf.put(Long.hashCode(new Command.Submit(0, id, small.hashCode(), small, ana).digest()), id);
        } while (twin == null);
        send(mallory, twin, small);
        IntStream.range(0, 300).forEach(i -> submit(mallory, large));
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));

        assertThat(send(ana, twin, small)).isInstanceOf(Outcome.Unknown.class);
        assertThat(send(ana, id, small) instanceof Outcome.Saved).isEqualTo(level >= 17);
    }

    @Test
    void anIdThatWasForgottenByAgeIsForgottenForEveryPrincipal() {
        submit(mallory, new RenewClaims(List.of(1L)));
        f.tick(1000);
        RequestId id = new RequestId(f.now(), "once");
        send(ana, id, new RenewClaims(List.of(1L)));
        f.tick(600_000);
        submit(mallory, new RenewClaims(List.of(1L)));
        f.tick(600_000);

        assertThat(send(mallory, id, new RenewClaims(List.of(1L)))).isInstanceOf(Outcome.Unknown.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sandbox.t", "tidewater.scratch"})
    void oneTablesDropsDoNotMakeAnothersStoresForgotten(String table) {
        f.save(new DropTable(EVENTS, f.schemaId()));
        for (int i = 0; i <= Limits.departedSources(f.catalog.level()) / 3; i++) {
            long schemaId = f.submit(create(table, 1)).orThrow().version();
            f.save(new DropTable(TableName.parse(table), schemaId));
        }
        f.outwaitRetention();

        assertThat(f.catalog.retention(EVENTS).departed()).hasSize(3);
    }

    @Test
    void oneCommitCannotCompareThousandsOfFieldsForEachOfItsChanges() {
        f.publish("log", 0, 1024);
        long token = f.claim("log", ClaimKind.MOVE);
        Change[] stale = IntStream.range(0, 1024)
                .mapToObj(i -> f.handOff("log", token, f.schemaId(), LaneRange.of(0, i, i + 1)))
                .toArray(Change[]::new);
        for (int first = 0; first < 1000; first += 250) {
            f.save(f.alter(IntStream.range(first, first + 250)
                    .mapToObj(i -> Fixture.add("c" + i))
                    .toArray(SchemaEdit[]::new)));
        }

        assertRefused(f.submit(Commit.of("mallory", stale)), ErrorCode.SCHEMA_CHANGED, "fewer at once");
        f.save(stale[0]);
    }

    /** Creates a table, and returns a commit that only adds to its history. */
    private Commit fillerOf(Identity sender, String table) {
        f.submit(create(table, 1)).orThrow();
        TableName name = TableName.parse(table);
        long token = submit(sender, claim(name, 0)).orThrow().claim().token();
        return Commit.of(LONG_TEXT, new Publish(name, "log", token, 0, List.of(LaneRange.of(0, 0, 0))));
    }

    private Commit afterATick(Commit commit) {
        f.tick(1);
        return commit;
    }

    private void limitTo(long roomBytes, long heapBytes) {
        f.capacity = new Capacity(roomBytes, heapBytes, NO_LIMIT, NO_LIMIT);
        f.tick(0);
    }

    /** Sends requests until one is refused. A voter that loads a snapshot then must refuse it in the same words. */
    private Outcome<?> flood(Identity sender, IntFunction<Request<?>> requests) {
        for (int i = 0; i < 5000; i++) {
            Request<?> request = requests.apply(i);
            Outcome<?> outcome = submit(sender, request);
            if (!(outcome instanceof Outcome.Saved)) {
                f.catalog = Snapshots.restore(Snapshots.of(f.catalog));
                assertThat((Object) submit(sender, request)).isEqualTo(outcome);
                return outcome;
            }
        }
        throw new AssertionError("nothing was refused");
    }

    @SuppressWarnings("unchecked") // Each kind of request has one kind of receipt.
    private <R extends Receipt> Outcome<R> submit(Identity sender, Request<R> request) {
        return (Outcome<R>) send(sender, new RequestId(f.now(), "b" + ++ids), request);
    }

    private Outcome<?> send(Identity sender, RequestId id, Request<?> request) {
        Step step = f.apply(new Command.Submit(f.now(), id, request.hashCode(), request, sender));
        return ((Answer.Decided) requireNonNull(step.answer())).outcome();
    }

    private Identity adminOf(String namespace) {
        f.submit(grant(namespace, Privilege.ADMIN, namespace)).orThrow();
        return new Identity(namespace, List.of(), "");
    }

    private static ChangeAccess grant(String to, Privilege privilege, String scope) {
        return new ChangeAccess(List.of(), List.of(), List.of(new Grant(to, privilege, new Scope(scope))), List.of());
    }

    private static AcquireClaim claim(TableName table, int lane) {
        return new AcquireClaim(table, "log", ClaimKind.WRITE, LaneSet.of(lane), LONG_TEXT, Limits.TTL_MS, false);
    }

    private static Commit create(String table, int lanes) {
        return Commit.of("tester", Fixture.create(TableName.parse(table), lanes));
    }
}
