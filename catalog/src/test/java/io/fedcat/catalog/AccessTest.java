package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static io.fedcat.catalog.Fixture.TTL_MS;
import static io.fedcat.catalog.Fixture.assertRefused;
import static io.fedcat.model.access.Privilege.ADMIN;
import static io.fedcat.model.access.Privilege.ALTER;
import static io.fedcat.model.access.Privilege.MONITOR;
import static io.fedcat.model.access.Privilege.READ;
import static io.fedcat.model.access.Privilege.WRITE;
import static io.fedcat.model.error.ErrorCode.FORBIDDEN;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.catalog.access.Rights;
import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.access.AccessKey;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Identity;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.access.Secret;
import io.fedcat.model.change.AddFields;
import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SetNewFields;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.AccessList;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.RenewPin;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccessTest {
    private static final int ABSENT = Source.LAST_OWNER_FIELD;

    private final Fixture f = new Fixture();
    private int requests;

    @ParameterizedTest
    @CsvSource({
        "ADMIN, *, READ WRITE ALTER MONITOR ADMIN POOL EDIT",
        "POOL, tidewater, READ WRITE POOL EDIT",
        "EDIT, tidewater, READ WRITE EDIT",
        "MONITOR, *, MONITOR",
        "WRITE, tidewater, READ WRITE",
        "ALTER, tidewater.events, READ ALTER",
        "READ, tidewater.events, READ",
        "ADMIN, tide, ''",
        "ADMIN, tidewater.event, ''",
        "ADMIN, events, ''"
    })
    void aGrantAllowsWhatItIncludesWithinItsScope(Privilege granted, String scope, String allowed) {
        Identity ana = principal("ana", granted, scope);
        Rights own = f.catalog.access().rightsOf(ana);

        assertThat(Stream.of(Privilege.values())
                        .filter(each -> own.has(each, EVENTS))
                        .map(Privilege::name)
                        .collect(joining(" ")))
                .isEqualTo(allowed);
    }

    @Test
    void aPoolMayFollowAnAttachedTableButNotChooseWhatIsFollowed() {
        Identity pool = principal("pool", Privilege.POOL, "tidewater");
        Identity writer = principal("writer", WRITE, "tidewater");
        operate(attaching(1, "", false));
        assertRefused(submit(pool, attaching(2, "&follow=a", true)), FORBIDDEN);
        operate(attaching(2, "&follow=a", true));

        assertRefused(submit(pool, attaching(3, "&follow=b", true)), FORBIDDEN);
        assertRefused(submit(pool, attaching(3, "", true)), FORBIDDEN);
        assertRefused(submit(writer, attaching(3, "&follow=a", true)), FORBIDDEN);
        submit(pool, attaching(3, "&follow=a", true)).orThrow();
    }

    @Test
    void aPoolMayOnlyAddColumnsAndOnlyWhereTheDefinitionAsksForIt() {
        Identity pool = principal("pool", Privilege.POOL, "tidewater");
        Identity writer = principal("writer", WRITE, "tidewater");
        Supplier<Commit> adding = () -> Commit.of(
                "test",
                new AddFields(
                        EVENTS,
                        f.schemaId(),
                        "log",
                        List.of(new AddFields.Added("coupon", ColumnType.parse("string"), "coupon"))));
        Commit asking =
                Commit.of("test", new SetNewFields(EVENTS, f.schemaId(), "log", NewFields.Policy.ADD, List.of()));

        assertRefused(submit(pool, adding.get()), ErrorCode.BAD_MAPPING);
        assertRefused(submit(pool, asking), FORBIDDEN);
        operate(asking);
        assertRefused(submit(writer, adding.get()), FORBIDDEN);
        submit(pool, adding.get()).orThrow();
        assertRefused(
                submit(pool, Commit.of("test", new Alter(EVENTS, f.schemaId(), List.of(Fixture.add("other"))))),
                FORBIDDEN);
    }

    @Test
    void aPoolChangesNothingOfAFollowedSourceButItsSnapshot() {
        Identity pool = principal("pool", Privilege.POOL, "tidewater");
        String pointer = "/lake/snap.avro#table=u&rows=1&crc32c=00000000&ids=&unbounded=&follow=a";
        operate(attaching(lake("/lake", 1, pointer, 3, ABSENT + 4), false));

        for (SourceSpec other : List.of(
                lake("/other", 2, pointer, 3, ABSENT + 4),
                lake("/lake", 2, pointer.replace("table=u", "table=v"), 3, ABSENT + 4),
                lake("/lake", 2, pointer, ABSENT + 4, 3),
                lake("/lake", 2, pointer, 3, 9),
                lake("/lake", 2, pointer, 3, ABSENT + 4).identifiedAs("00000000-0000-4000-8000-000000000001"))) {
            assertRefused(submit(pool, attaching(other, true)), FORBIDDEN);
        }
        submit(pool, attaching(lake("/lake", 2, pointer, 3, ABSENT + 1), true)).orThrow();
    }

    private Commit attaching(long snapshot, String ending, boolean replace) {
        String pointer = "/lake/snap.avro#table=&rows=1&crc32c=00000000&ids=&unbounded=" + ending;
        return attaching(lake("/lake", snapshot, pointer, 3, 4), replace);
    }

    private Commit attaching(SourceSpec history, boolean replace) {
        return Commit.of("test", new AttachSource(EVENTS, f.schemaId(), history, false, LaneSet.NONE, replace));
    }

    private static SourceSpec lake(String location, long snapshot, String pointer, int weight, int price) {
        return new SourceSpec(
                "history",
                SourceKind.FILES,
                location,
                0,
                LaneVector.EMPTY,
                new SourceSpec.ExistingSnapshot(snapshot, pointer),
                ABSENT + 4,
                Map.of("id", "1", "pallets", "2", "weight", String.valueOf(weight), "price", String.valueOf(price)));
    }

    @Test
    void editingNeedsItsOwnPrivilege() {
        Identity writer = principal("writer", WRITE, "tidewater");
        Identity editor = principal("editor", Privilege.EDIT, "tidewater");
        long publishing = claim(writer, "log", ClaimKind.WRITE);
        DeadFile dead = new DeadFile("dead/t" + publishing + "-a", 1);
        Edit screening =
                new Edit(EVENTS, "files", publishing, f.schemaId(), 0, 0, List.of(), dead, null, 0, false, "log");

        assertRefused(
                submit(writer, new AcquireClaim(EVENTS, "files", ClaimKind.EDIT, LaneSet.NONE, "w", TTL_MS, false)),
                FORBIDDEN);
        assertRefused(submit(writer, Commit.of("writer", publish(publishing), screening)), FORBIDDEN);
        long token = claim(editor, "files", ClaimKind.EDIT);
        submit(
                        editor,
                        Commit.of(
                                "editor",
                                new Edit(
                                        EVENTS,
                                        "files",
                                        token,
                                        f.schemaId(),
                                        0,
                                        0,
                                        List.of(),
                                        null,
                                        null,
                                        0,
                                        false,
                                        null)))
                .orThrow();
    }

    @Test
    void aGuessedTokenIsUselessToAnotherWriter() {
        Identity ana = principal("ana", WRITE, "tidewater");
        Identity eve = principal("eve", WRITE, "tidewater");
        long token = claim(ana, "log", ClaimKind.WRITE);
        Commit publish = Commit.of("ana", publish(token));

        assertRefused(submit(eve, publish), FORBIDDEN, "another principal's");
        assertRefused(submit(eve, new ReleaseClaim(token)), FORBIDDEN);
        f.tick(1);
        assertThat(submit(eve, new RenewClaims(List.of(token))).orThrow().ended())
                .containsExactly(token);
        assertThat(f.catalog.claims(EVENTS).claims().get(0).expiresAtMs()).isEqualTo(TTL_MS);

        assertThat(submit(ana, new RenewClaims(List.of(token))).orThrow().ended())
                .isEmpty();
        assertRefused(submit(eve, publish), FORBIDDEN);
        submit(ana, publish).orThrow();
        assertThat(f.catalog.history(EVENTS, null, 1).entries().get(0).principal())
                .isEqualTo("ana");
    }

    @ParameterizedTest
    @ValueSource(strings = {"tidewater", "tidewater.events"})
    void poolsWithKeysOfTheirOwnTakeATableOverButItsWriterDoesNot(String scope) {
        Identity east = principal("east", WRITE, "*");
        Identity west = principal("west", WRITE, "*");
        Identity eve = principal("eve", WRITE, scope);
        long token = submit(east, poolTakeover()).orThrow().claim().token();

        assertRefused(submit(eve, poolTakeover()), FORBIDDEN);
        assertThat(submit(west, poolTakeover()).orThrow().claim().token()).isGreaterThan(token);
    }

    @Test
    void poolsOfOneNamespaceTakeATableOverButItsWriterDoesNot() {
        Identity east = principal("east", Privilege.POOL, "tidewater");
        Identity west = principal("west", Privilege.POOL, "tidewater");
        long token = submit(east, poolTakeover()).orThrow().claim().token();

        assertRefused(
                submit(principal("eve", WRITE, "tidewater"), poolTakeover()), FORBIDDEN, "pool on tidewater.events");
        assertRefused(submit(principal("far", Privilege.POOL, "other"), poolTakeover()), FORBIDDEN);
        assertThat(submit(west, poolTakeover()).orThrow().claim().token()).isGreaterThan(token);
    }

    @Test
    void aWritersPoolClaimOnAnotherSourceBlocksNoTakeover() {
        Identity pools = principal("pools", WRITE, "tidewater");
        long token = submit(pools, poolTakeover()).orThrow().claim().token();
        claim(principal("eve", WRITE, "tidewater.events"), "rows", ClaimKind.POOL);

        assertThat(submit(pools, poolTakeover()).orThrow().claim().token()).isGreaterThan(token);
    }

    private static AcquireClaim poolTakeover() {
        return new AcquireClaim(EVENTS, "log", ClaimKind.POOL, LaneSet.NONE, "pool", TTL_MS, true);
    }

    @Test
    void aHandOffIntoRowsNeedsBothItsClaimsToBeTheSenders() {
        Identity ana = principal("ana", WRITE, "tidewater");
        Identity eve = principal("eve", WRITE, "tidewater");
        f.publish("log", 0, 10);
        List<LaneRange> ten = List.of(LaneRange.of(0, 0, 10));
        Destination rows = new Destination.ToRows("rows", claim(ana, "rows", ClaimKind.WRITE), ten);
        HandOff handOff = new HandOff(EVENTS, "log", claim(eve, "log", ClaimKind.MOVE), f.schemaId(), ten, rows);

        assertRefused(submit(eve, Commit.of("eve", handOff)), FORBIDDEN);
    }

    @Test
    void aWriterMayAddLanesToALogButNotToARowStore() {
        Identity pool = principal("pool", WRITE, "tidewater.events");
        Identity ana = principal("ana", ALTER, "tidewater.events");
        AddLanes ofLog =
                new AddLanes(EVENTS, f.schemaId(), "log", f.lanes("log").count(), LaneVector.zeros(1));
        AddLanes ofRows =
                new AddLanes(EVENTS, f.schemaId(), "rows", f.lanes("rows").count(), LaneVector.zeros(1));

        submit(pool, Commit.of("pool", ofLog)).orThrow();
        assertRefused(submit(pool, Commit.of("pool", ofRows)), FORBIDDEN, "alter");
        submit(ana, Commit.of("ana", ofRows)).orThrow();
    }

    @Test
    void everyChangeOfACommitNeedsItsOwnGrant() {
        Identity ana = principal("ana", WRITE, "tidewater.events");
        Publish publish = publish(claim(ana, "log", ClaimKind.WRITE));
        long before = f.catalog.version();

        assertRefused(submit(ana, Commit.of("ana", publish, f.alter(Fixture.add("note")))), FORBIDDEN, "alter");
        assertThat(f.catalog.version()).isEqualTo(before);
    }

    @Test
    void aRetryKeepsItsOutcomeWhenTheGrantGoesButNotForAnotherPrincipalOrARevokedKey() {
        Identity ana = principal("ana", ALTER, "tidewater");
        Identity eve = principal("eve", ALTER, "tidewater");
        RequestId id = new RequestId(0, "once");
        Commit commit = Commit.of("ana", f.alter(Fixture.add("note")));
        Answer first = send(ana, id, commit);

        operate(ChangeAccess.removeGrants(new Grant("ana", ALTER, new Scope("tidewater"))));
        assertThat(send(ana, id, commit)).isEqualTo(first);
        assertRefused(submit(ana, Commit.of("ana", f.alter(Fixture.add("more")))), FORBIDDEN);
        assertRejected(send(eve, id, commit), ErrorCode.ID_REUSED);

        operate(ChangeAccess.removeKey(ana.keyId()));
        assertRejected(send(ana, id, commit), ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void anAdminOfANamespaceCannotReachBeyondIt() {
        Identity ana = principal("ana", ADMIN, "tidewater");
        principal("bob", READ, "other");
        Grant within = new Grant("group:analysts", READ, new Scope("tidewater.events"));

        submit(ana, ChangeAccess.addGrants(within)).orThrow();
        for (ChangeAccess beyond : List.of(
                ChangeAccess.addGrants(new Grant("ana", READ, Scope.ALL)),
                ChangeAccess.addGrants(new Grant("ana", MONITOR, Scope.ALL)),
                ChangeAccess.removeGrants(new Grant("bob", READ, new Scope("other"))),
                ChangeAccess.addKey(Secret.random().keyFor("bob")))) {
            assertRefused(submit(ana, beyond), FORBIDDEN);
        }
        AccessList seen = f.catalog.access().listFor(f.catalog.access().rightsOf(ana));
        assertThat(seen.grants()).extracting(Grant::to).containsExactly("ana", "group:analysts");
        assertThat(seen.keys()).extracting(AccessKey::principal).containsExactly("ana");
    }

    @Test
    void aRefusalDoesNotShowAnotherPrincipalsPin() {
        Identity ana = principal("ana", READ, "tidewater");
        Identity eve = principal("eve", READ, "other");
        submit(ana, new TakePin("nightly", null, "payroll-export", TTL_MS)).orThrow();

        Outcome<?> refusal = submit(eve, new TakePin("nightly", null, "job", TTL_MS));

        assertRefused(refusal, ErrorCode.PIN_EXISTS);
        assertThat(refusal.toString()).doesNotContain("payroll-export");
    }

    @Test
    void aReadersRequestsAboutPinsDoNotCrowdOutThoseOfAnotherReader() {
        Identity ana = principal("ana", READ, "tidewater");
        Identity eve = principal("eve", READ, "other");
        RequestId id = new RequestId(f.now(), "once");
        RequestId late = new RequestId(f.now(), "late");
        TakePin take = new TakePin("anas", null, "ana", Limits.TTL_MS);
        Answer first = send(ana, id, take);
        RequestId idOfEve = new RequestId(f.now(), "eves");
        TakePin takeOfEve = new TakePin("p", null, "一".repeat(Limits.TEXT_LENGTH), Limits.TTL_MS);
        send(eve, idOfEve, takeOfEve);

        for (int i = 0; i < 25_000; i++) {
            f.tick(1);
            send(eve, new RequestId(f.now(), "renewal" + i), new RenewPin("p", TTL_MS));
        }
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));

        assertThat(send(ana, id, take)).isEqualTo(first);
        assertThat(outcomeOf(send(ana, late, new RenewPin("anas", TTL_MS)))).isInstanceOf(Outcome.Saved.class);
        assertThat(outcomeOf(send(eve, idOfEve, takeOfEve))).isInstanceOf(Outcome.Unknown.class);
        assertRejected(send(principal("bob", READ, "other"), id, take), ErrorCode.ID_REUSED);
    }

    /** The catalog keeps nothing for a principal that has gone quiet, and must still not apply its old request again. */
    @Test
    void anOldIdStaysForgottenWhenItsPrincipalComesBack() {
        Identity ana = principal("ana", READ, "tidewater");
        RequestId id = new RequestId(f.now(), "once");
        TakePin take = new TakePin("p", null, "ana", TTL_MS);
        send(ana, id, take);

        f.tick(16 * 60_000);
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));
        submit(ana, new TakePin("other", null, "ana", TTL_MS)).orThrow();

        assertThat(outcomeOf(send(ana, id, take))).isInstanceOf(Outcome.Unknown.class);
    }

    private static Outcome<?> outcomeOf(Answer answer) {
        return ((Answer.Decided) answer).outcome();
    }

    /** The receipt of each short renewal repeats the pin's long holder. Together they pass the memory for outcomes. */
    @Test
    void aReadersRequestsAboutPinsDoNotCrowdOutTheOutcomeOfACommit() {
        Identity ana = principal("ana", ALTER, "tidewater");
        Identity eve = principal("eve", READ, "other");
        RequestId id = new RequestId(f.now(), "once");
        Commit commit = Commit.of("ana", f.alter(Fixture.add("note")));
        Answer first = send(ana, id, commit);
        TakePin take = new TakePin("p", null, "一".repeat(Limits.TEXT_LENGTH), Limits.TTL_MS);
        RequestId idOfTake = new RequestId(f.now(), "take");
        send(eve, idOfTake, take);

        for (int i = 0; i < 25_000; i++) {
            f.tick(1);
            send(eve, new RequestId(f.now(), "renewal" + i), new RenewPin("p", TTL_MS));
        }

        assertThat(((Answer.Decided) send(eve, idOfTake, take)).outcome()).isInstanceOf(Outcome.Unknown.class);
        assertThat(send(ana, id, commit)).isEqualTo(first);
    }

    @Test
    void pinsAreTheirTakersAndOnePrincipalCannotUseThemAllUp() {
        Identity ana = principal("ana", READ, "tidewater");
        Identity eve = principal("eve", READ, "tidewater");
        for (int i = 0; i < Limits.PINS_PER_PRINCIPAL; i++) {
            submit(eve, new TakePin("eve" + i, null, "job", TTL_MS)).orThrow();
        }

        assertRefused(submit(eve, new TakePin("more", null, "job", TTL_MS)), ErrorCode.TOO_LARGE);
        submit(ana, new TakePin("ana", null, "job", TTL_MS)).orThrow();
        submit(ana, new RenewPin("ana", TTL_MS)).orThrow();
        assertRefused(submit(eve, new ReleasePin("ana")), FORBIDDEN);
        assertRefused(submit(eve, new RenewPin("ana", TTL_MS)), FORBIDDEN);
        operate(new ReleasePin("eve0"));
    }

    @Test
    void aSnapshotKeepsKeysGrantsAndWhoHoldsWhat() {
        Identity ana = principal("ana", WRITE, "tidewater");
        Identity eve = principal("eve", WRITE, "tidewater");
        Commit publish = Commit.of("ana", publish(claim(ana, "log", ClaimKind.WRITE)));
        submit(ana, new TakePin("ana", null, "job", TTL_MS)).orThrow();

        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));

        assertRefused(submit(eve, publish), FORBIDDEN);
        assertRefused(submit(eve, new ReleasePin("ana")), FORBIDDEN);
        submit(ana, publish).orThrow();
    }

    @ParameterizedTest
    @ValueSource(strings = {"operator", "oidc:ana", "group:analysts", "", "a b"})
    void noKeyCanStandForTheOperatorOrAUserOfTheProvider(String principal) {
        assertThatThrownBy(() -> Secret.random().keyFor(principal)).isInstanceOf(CatalogException.class);
    }

    @Test
    void noPrincipalCanUseUpTheIdOfAnother() {
        Identity ana = principal("ana", ALTER, "tidewater");
        Identity eve = principal("eve", READ, "other");
        Identity bob = principal("bob", READ, "other");
        RequestId id = new RequestId(f.now(), "nightly");
        Commit commit = Commit.of("ana", f.alter(Fixture.add("note")));
        TakePin take = new TakePin("p", null, "eve", TTL_MS);
        Answer toEve = send(eve, id, take);
        assertRefused(outcomeOf(send(bob, id, commit)), FORBIDDEN);

        Answer first = send(ana, id, commit);

        assertThat(first)
                .isInstanceOfSatisfying(
                        Answer.Decided.class, decided -> decided.outcome().orThrow());
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));
        assertThat(send(ana, id, commit)).isEqualTo(first);
        assertThat(send(eve, id, take)).isEqualTo(toEve);
        assertRejected(send(ana, id, new TakePin("q", null, "ana", TTL_MS)), ErrorCode.ID_REUSED);
        assertRejected(send(principal("ida", ALTER, "tidewater"), id, commit), ErrorCode.ID_REUSED);
    }

    @Test
    void norBySendingItsRequestBeforeThePinOrClaimExists() {
        assertThat(answersAfterEarlyCopies())
                .allSatisfy(answer -> assertThat(outcomeOf(answer)).isInstanceOf(Outcome.Saved.class));

        f.catalog = new Fixture(FormatLevel.LEVEL_15).catalog;
        answersAfterEarlyCopies().forEach(answer -> assertRejected(answer, ErrorCode.ID_REUSED));
    }

    private List<Answer> answersAfterEarlyCopies() {
        Identity ana = principal("ana", WRITE, "tidewater");
        Identity eve = principal("eve", WRITE, "tidewater");
        List<Request<?>> guessed = List.of(
                new RenewPin("p", TTL_MS),
                new ReleasePin("p"),
                new RenewClaims(List.of(1L)),
                Commit.of("ana", publish(1)),
                new ReleaseClaim(1));
        Function<Identity, List<Answer>> sendAll = sender -> guessed.stream()
                .map(request -> send(sender, new RequestId(f.now(), "step" + guessed.indexOf(request)), request))
                .toList();
        assertThat(sendAll.apply(eve)).hasOnlyElementsOfType(Answer.Decided.class);
        submit(ana, new TakePin("p", null, "ana", TTL_MS)).orThrow();
        assertThat(claim(ana, "log", ClaimKind.WRITE)).isEqualTo(1);
        return sendAll.apply(ana);
    }

    @Test
    void anIdThatAFloodHasPushedOutStopsOnlyTheSameRequestOfAnother() {
        Identity ana = principal("ana", READ, "tidewater");
        Identity eve = principal("eve", READ, "other");
        RequestId id = new RequestId(f.now(), "nightly");
        TakePin take = new TakePin("p", null, "一".repeat(Limits.TEXT_LENGTH), Limits.TTL_MS);
        send(eve, id, take);
        for (int i = 0; i < 25_000; i++) {
            f.tick(1);
            send(eve, new RequestId(f.now(), "renewal" + i), new RenewPin("p", TTL_MS));
        }

        assertThat(outcomeOf(send(ana, id, take))).isInstanceOf(Outcome.Unknown.class);
        assertThat(outcomeOf(send(ana, id, new TakePin("q", null, "ana", TTL_MS))))
                .isInstanceOf(Outcome.Saved.class);
    }

    @Test
    void aRequestFromBeforeLevel15DoesNotApplyAgainUnderAnotherPrincipal() {
        f.catalog = new Fixture(FormatLevel.LEVEL_14).catalog;
        Identity ana = principal("ana", READ, "tidewater");
        Identity eve = principal("eve", READ, "tidewater");
        RequestId id = new RequestId(f.now(), "once");
        TakePin take = new TakePin("p", null, "job", TTL_MS);
        TakePin other = new TakePin("q", null, "job", TTL_MS);
        send(ana, id, take);
        assertRejected(send(eve, id, other), ErrorCode.ID_REUSED);

        f.apply(new Command.Tick(0, 0, Fixture.RETENTION_MS).raisingTo(FormatLevel.LEVEL_15));

        assertRejected(send(eve, id, take), ErrorCode.ID_REUSED);
        assertThat(send(eve, id, other)).isInstanceOf(Answer.Decided.class);
    }

    private Identity principal(String name, Privilege privilege, String scope) {
        AccessKey key = Secret.random().keyFor(name);
        operate(ChangeAccess.addKey(key, new Grant(name, privilege, new Scope(scope))));
        return Identity.of(key);
    }

    private long claim(Identity holder, String source, ClaimKind kind) {
        return submit(holder, new AcquireClaim(EVENTS, source, kind, LaneSet.NONE, "worker", TTL_MS, false))
                .orThrow()
                .claim()
                .token();
    }

    private Publish publish(long token) {
        return new Publish(EVENTS, "log", token, f.schemaId(), List.of(LaneRange.of(0, 0, 10)));
    }

    private void operate(Request<?> request) {
        submit(Identity.OPERATOR, request).orThrow();
    }

    @SuppressWarnings("unchecked") // Each kind of request has one kind of receipt.
    private <R extends Receipt> Outcome<R> submit(Identity sender, Request<R> request) {
        return (Outcome<R>)
                ((Answer.Decided) send(sender, new RequestId(f.now(), "a" + ++requests), request)).outcome();
    }

    private Answer send(Identity sender, RequestId id, Request<?> request) {
        return requireNonNull(f.apply(new Command.Submit(f.now(), id, request.hashCode(), request, sender))
                .answer());
    }

    private static void assertRejected(Answer answer, ErrorCode code) {
        assertThat(((Answer.Rejected) answer).problem().code()).isEqualTo(code);
    }
}
