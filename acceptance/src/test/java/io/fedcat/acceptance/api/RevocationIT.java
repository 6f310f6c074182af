package io.fedcat.acceptance.api;

import static io.fedcat.acceptance.support.Checks.eventually;
import static io.fedcat.model.access.Privilege.READ;
import static io.fedcat.model.access.Privilege.WRITE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Checks;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Provider;
import io.fedcat.acceptance.support.Secured;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.FedcatClient;
import io.fedcat.client.HeldClaim;
import io.fedcat.client.PinnedCut;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.report.History;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.Submission;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.stream.StreamRequest;
import io.fedcat.model.stream.Wanted;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Keys, grants and JWTs come and go while connections stay open. */
class RevocationIT {
    private static final TableName TABLE = Events.NAME;
    private static final byte[] WANTED = Wanted.encode(List.of(new Wanted(TABLE, 0)));

    @RegisterExtension
    static final Testbed TESTBED = new Testbed();

    private static Secured secured;
    private static LocalCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        secured = Secured.start(TESTBED, builder -> builder.proxied().spareNodes(0));
        cluster = secured.cluster();
    }

    @AfterEach
    void heal() {
        cluster.network().heal();
    }

    @Test
    void aFollowerThatLagsKnowsEachChangeAsSoonAsItIsSaved() throws IOException {
        LocalNode follower = cluster.followers().get(0);
        Http http = new Http(follower);
        cluster.network().delay(cluster.leader(), follower, Duration.ofMillis(100));
        Grant read = new Grant("ana", READ, new Scope(TABLE.toString()));

        String key = secured.key("ana", READ, TABLE.toString());
        assertThat(http.ask(Call.get("/v1/tables/" + TABLE + "/cut").showing(key))
                        .status())
                .isEqualTo(200);
        try (RawStream stream = RawStream.open(follower, key)) {
            assertThat(cutOn(stream)).isEqualTo(200);
            secured.save(ChangeAccess.removeGrants(read));
            assertThat(cutOn(stream)).isEqualTo(403);
            secured.save(ChangeAccess.addGrants(read));
            assertThat(cutOn(stream)).isEqualTo(200);
            secured.revoke(key);
            assertThatThrownBy(() -> cutOn(stream)).isInstanceOf(IOException.class);
        }

        String admin = secured.key("root", Privilege.ADMIN, "*");
        assertThat(http.ask(Call.get("/v1/clock").showing(admin)).status()).isEqualTo(200);
        secured.revoke(admin);
        Stream.of(
                        Call.post(new TakePin("late", null, "root", 1000)),
                        Call.get("/v1/clock"),
                        Call.of("DELETE", "/v1/voters/n9"))
                .map(call -> new Http(follower).send(call.showing(admin)))
                .toList()
                .forEach(answer -> assertThat(answer.join().status())
                        .as("%s", answer.join())
                        .isIn(401, 503));
    }

    @Test
    void aFollowerThatLagsLetsInAWriteUnderAGrantThatWasJustSaved() throws IOException {
        LocalNode follower = cluster.followers().get(0);
        String key = secured.key("dee", READ, "*");
        Http http = new Http(follower);
        Grant write = new Grant("dee", WRITE, Scope.ALL);
        RenewClaims renewal = new RenewClaims(List.of(Long.MAX_VALUE));
        cluster.network().delay(cluster.leader(), follower, Duration.ofMillis(100));

        try (RawStream stream = RawStream.open(follower, key)) {
            for (IntSupplier route : List.<IntSupplier>of(
                    () -> http.ask(Call.post(renewal).showing(key)).status(), () -> writeOn(stream, renewal))) {
                assertThat(route.getAsInt()).isEqualTo(403);
                secured.save(ChangeAccess.addGrants(write));
                assertThat(route.getAsInt()).isEqualTo(200);
                secured.save(ChangeAccess.removeGrants(write));
                // The follower may still let it in, but the leader does not log it.
                assertThat(route.getAsInt()).isEqualTo(403);
            }
        }
    }

    @Test
    void aSavedWriteIsUnknownToARetryThatHasLostTheGrant() {
        String key = secured.key("fay", Privilege.ALTER, "fay");
        secured.grant("fay", READ, "fay");
        FedcatClient client = secured.client(() -> key);
        Commit create = Commit.of("fay", Events.definition(TableName.parse("fay.t"), 1));
        RequestId id = client.newRequestId().join();
        Receipt.Committed saved = client.submitNew(id, create).join().orThrow();
        Grant alter = new Grant("fay", Privilege.ALTER, new Scope("fay"));

        secured.save(ChangeAccess.removeGrants(alter));
        assertThat(client.submit(id, create).join()).isInstanceOf(Outcome.Unknown.class);
        assertFails(client.submit(create), ErrorCode.FORBIDDEN);

        secured.save(ChangeAccess.addGrants(alter));
        assertThat(client.submit(id, create).join().orThrow()).isEqualTo(saved);
    }

    @Test
    void aRevocationEndsAWaitForChanges() {
        String key = secured.key("watcher", READ, "*");
        FedcatClient watcher = secured.client(() -> key);
        CompletableFuture<History> wait =
                watcher.changesAfter(TABLE, watcher.clock().join().version(), 1, Duration.ofMinutes(1));

        secured.revoke(key);

        assertFails(wait, ErrorCode.UNAUTHENTICATED);
        assertFails(watcher.cut(TABLE), ErrorCode.UNAUTHENTICATED);
        assertFails(secured.client(() -> key).submit(new ReleasePin("any")), ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void aStreamEndsWithItsJwtAndTheClientGoesOnWithTheNext() throws IOException {
        Provider provider = secured.provider();
        secured.grant("group:analysts", READ, TABLE.namespace());
        AtomicReference<String> jwt = new AtomicReference<>(provider.sign(provider.claims("bo", "analysts")));
        secured.client(jwt::get).cut(TABLE).join();

        long expiry = Instant.now().getEpochSecond() + 4;
        jwt.set(provider.sign(provider.claims("bo", "analysts").claim("exp", expiry)));
        FedcatClient client = secured.client(jwt::get);
        client.cut(TABLE).join();
        try (RawStream stream = RawStream.open(cluster.node(0), requireNonNull(jwt.get()))) {
            assertThat(cutOn(stream)).isEqualTo(200);
            eventually("it expires").until(() -> Instant.now().getEpochSecond() >= expiry);
            assertThatThrownBy(() -> cutOn(stream)).isInstanceOf(IOException.class);
        }

        jwt.set(provider.sign(provider.claims("bo", "analysts")));
        client.cut(TABLE).join();
        provider.rotate();
        Call clock = Call.get("/v1/clock").showing(provider.sign(provider.claims("bo", "analysts")));
        Http http = new Http(cluster.node(0));
        eventually("the provider's new key is fetched")
                .until(() -> http.ask(clock).status() == 200);
    }

    @Test
    void aForbiddenCutDoesNotTakeOthersDownWithIt() {
        String key = secured.key("cy", READ, TABLE.toString());
        FedcatClient client = secured.client(() -> key);
        TableName other = TableName.parse("payroll.salaries");

        List<CompletableFuture<PinnedCut>> cuts = IntStream.range(0, 20)
                .mapToObj(i -> client.cut(i % 5 == 2 ? other : TABLE))
                .toList();

        for (int i = 0; i < cuts.size(); i++) {
            if (i % 5 == 2) {
                assertFails(cuts.get(i), ErrorCode.FORBIDDEN);
            } else {
                assertThat(cuts.get(i).join().table().name()).isEqualTo(TABLE);
            }
        }
    }

    @Test
    void aClaimIsItsPrincipalsAndIsLostWithItsGrant() {
        String moversKey = secured.key("mover", WRITE, TABLE.namespace());
        String evesKey = secured.key("eve", WRITE, TABLE.namespace());
        FedcatClient mover = secured.client(() -> moversKey);
        Claim claim = mover.submit(new AcquireClaim(TABLE, Events.LOG, ClaimKind.WRITE, LaneSet.NONE, "m", 3000, true))
                .join()
                .orThrow()
                .claim();
        HeldClaim held = mover.keepRenewed(claim);
        Commit publish = Commit.of("eve", new Events(mover, TABLE, 1).publish(claim.token(), 0, 0, 10));

        assertFails(secured.client(() -> evesKey).submit(publish).thenApply(Outcome::orThrow), ErrorCode.FORBIDDEN);
        mover.submit(publish).join().orThrow();
        assertThat(mover.history(TABLE, null, 1).join().entries().get(0).principal())
                .isEqualTo("mover");

        secured.save(ChangeAccess.removeGrants(new Grant("mover", WRITE, new Scope(TABLE.namespace()))));
        assertThat(held.lost()).succeedsWithin(Checks.PATIENCE);
    }

    /** The status of a cut, once it is not for want of a majority. */
    private static int cutOn(RawStream stream) throws IOException {
        stream.send(1, StreamRequest.Kind.CUT, WANTED);
        int status = stream.receive().status();
        return status == 503 ? cutOn(stream) : status;
    }

    private static int writeOn(RawStream stream, Request<?> write) {
        try {
            stream.send(
                    1,
                    StreamRequest.Kind.WRITE,
                    Submission.encode(secured.operator().newRequestId().join(), write));
            int status = stream.receive().status();
            return status == 503 ? writeOn(stream, write) : status;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void assertFails(CompletableFuture<?> call, ErrorCode code) {
        assertThat(call.handle((value, failure) ->
                                failure == null ? value : Problem.of(failure).code())
                        .join())
                .isEqualTo(code);
    }
}
