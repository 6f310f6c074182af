package io.fedcat.acceptance.api;

import static io.fedcat.model.access.Privilege.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import io.fedcat.acceptance.support.Answer;
import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Checks;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Provider;
import io.fedcat.acceptance.support.Secured;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.Credentials;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalNode;
import io.fedcat.model.Headers;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.access.Secret;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.report.PoolReport;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.ForgetDeparture;
import io.fedcat.model.request.LiftQuarantine;
import io.fedcat.model.request.RecordBackup;
import io.fedcat.model.request.ReleaseBackup;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.RenewPin;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestKind;
import io.fedcat.model.request.Submission;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.stream.Frames;
import io.fedcat.model.stream.StreamRequest;
import io.fedcat.model.stream.Wanted;
import io.fedcat.model.table.TableName;
import io.fedcat.server.http.Route;
import io.fedcat.server.security.RouteAccess;
import java.io.IOException;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Walks every operation of the OpenAPI file, on a voter and on a read replica, as callers who must not get through. */
class EveryRouteGuardedIT {
    private static final TableName TABLE = Events.NAME;

    @RegisterExtension
    static final Testbed TESTBED = new Testbed();

    private static final Contract CONTRACT = new Contract();

    private static Secured secured;
    private static Provider provider;
    private static List<Http> nodes;
    private static Map<String, Request<?>> writesByPath;

    @BeforeAll
    static void start() throws IOException {
        secured = Secured.start(TESTBED, builder -> builder.nodes(1).replicas(1));
        provider = secured.provider();
        nodes = secured.cluster().nodes().stream()
                .map(node -> new Http(node, Credentials.NONE))
                .toList();

        // Each of these would be saved if the operator sent it.
        Events events = new Events(secured.operator(), TABLE, 1);
        long token = secured.save(events.claimRequest(Events.LOG, ClaimKind.WRITE, false))
                .claim()
                .token();
        secured.save(new TakePin("held", null, "test", 3_600_000));
        writesByPath = Stream.<Request<?>>of(
                        Commit.of("eve", events.publish(token, 0, 0, 10)),
                        events.claimRequest(Events.LOG, ClaimKind.WRITE, true),
                        new RenewClaims(List.of(token)),
                        new ReleaseClaim(token),
                        new TakePin("new", null, "eve", 3_600_000),
                        new RenewPin("held", 7_200_000),
                        new ReleasePin("held"),
                        new LiftQuarantine(List.of(TABLE)),
                        RecordBackup.BEGINNING,
                        new ReleaseBackup(),
                        new ForgetDeparture(TABLE, 1, Events.LOG),
                        ChangeAccess.addGrants(new Grant("eve", ADMIN, Scope.ALL)))
                .collect(Collectors.toMap(request -> RequestKind.of(request).path(), request -> request));
        assertThat(writesByPath).hasSize(RequestKind.values().length);

        secured.grant("root", ADMIN, "*");
        secured.grant("oidc:root", ADMIN, "*");
    }

    @Test
    void withoutACredential() {
        walk("", 401);
    }

    @Test
    void aStrangerIsAskedToGoBeforeItsConnectionIsCut() {
        Http probe = new Http(secured.cluster().node(0), Credentials.NONE);

        Checks.eventually("it is asked to close")
                .until(() -> probe.ask(Call.get("/healthz")).header("connection"), Optional.of("close")::equals);
    }

    @Test
    void withAWrongOne() throws JOSEException {
        String revoked = secured.key("root", 0);
        secured.revoke(revoked);
        SignedJWT sharedSecret = new SignedJWT(
                new JWSHeader(JWSAlgorithm.HS256), provider.claims("root").build());
        sharedSecret.sign(new MACSigner(provider.publicKey()));
        // What a node has not applied yet is RevocationIT's subject.
        nodes.forEach(node -> node.ask(Call.get("/readyz")));

        Stream.of(
                        "nonsense",
                        Secret.random().text(),
                        new Secret(secured.key("root", 0)).sha256(),
                        revoked,
                        provider.forge(provider.claims("root")),
                        new PlainJWT(provider.claims("root").build()).serialize(),
                        sharedSecret.serialize(),
                        provider.sign(provider.claims("root").audience("another-service")),
                        provider.sign(provider.claims("root").issuer("https://elsewhere.invalid")),
                        provider.sign(provider.claims("root").subject(null)),
                        provider.sign(provider.claims("root").claim("exp", null)))
                .forEach(credential -> walk(credential, 401));
    }

    @Test
    void withAnExpiredOne() {
        long past = Instant.now().getEpochSecond() - 1;
        walk(secured.key("root", past), 401);
        walk(provider.sign(provider.claims("root").claim("exp", past)), 401);
        walk(provider.sign(provider.claims("root").claim("exp", 0)), 401);
        walk(provider.sign(provider.claims("root").claim("nbf", past + 600)), 401);
    }

    @Test
    void withNoGrant() {
        walk(secured.key("nobody", 0), 403);
        // The provider's users are not the catalog's principals, whatever they are called.
        walk(provider.sign(provider.claims("operator", "root")), 403);
    }

    @Test
    void withEveryGrantButOnAnotherNamespace() throws IOException {
        String neighbour = secured.key("neighbour", ADMIN, "tide");
        Map<String, String> shown = new TreeMap<>();
        List<Object> before = state();
        for (Call call : guardedCalls()) {
            Answer answer = nodes.get(1).ask(call.showing(neighbour));
            if (answer.status() == 200) {
                shown.put(call.method() + " " + call.uri(), answer.text());
            } else if (!call.uri().equals(Frames.PATH)) {
                assertThat(answer.problem().code()).as("%s", answer).isEqualTo(ErrorCode.FORBIDDEN);
            }
        }

        // A pin belongs to no table, and a renewal answers that the claim is not its own.
        assertThat(shown)
                .containsOnlyKeys(
                        "GET /v1/tables",
                        "GET /v1/health",
                        "GET /v1/health/troubled",
                        "GET /v1/pins",
                        "GET /v1/clock",
                        "GET /v1/access",
                        "POST /v1/pins",
                        "POST /v1/claims/renew");
        assertThat(shown.values().toString()).doesNotContain(TABLE.name(), "held", "root");
        secured.save(new ReleasePin("new"));
        assertStreamRefusesAll(neighbour);
        assertThat(state()).isEqualTo(before);
    }

    @Test
    void withAGrantToReadOrToMonitorOnly() throws IOException {
        assertOnly(
                secured.key("reader", Privilege.READ, "*"), EnumSet.of(RouteAccess.ANY_GRANT, RouteAccess.READ_TABLE));
        String monitor = secured.key("prometheus", Privilege.MONITOR, "*");
        assertStreamRefusesAll(monitor);
        assertThat(nodes.get(0).ask(Call.get("/metrics").showing(monitor)).status())
                .isEqualTo(200);
        assertThat(nodes.get(0)
                        .ask(Call.get("/v1/cut?table=" + TABLE).showing(monitor))
                        .status())
                .isEqualTo(403);
    }

    @Test
    void anAdminMayDoAllButWhatIsTheOperators() {
        assertOnly(provider.sign(provider.claims("root")), EnumSet.complementOf(EnumSet.of(RouteAccess.OPERATOR)));
    }

    @Test
    void theOpenRoutesTellAStrangerNothing() {
        for (String probe : List.of("/healthz", "/readyz")) {
            Answer answer = nodes.get(0).ask(Call.get(probe).with(Headers.NODES, "?"));
            assertThat(answer.text()).isEqualTo("{}");
            assertThat(answer.header(Headers.NODES)).isEmpty();
            CONTRACT.checkAnswer(answer);
        }
    }

    private static void walk(String credential, int status) {
        List<Object> before = state();
        for (Http node : nodes) {
            for (Call call : guardedCalls()) {
                Answer answer =
                        node.ask((credential.isEmpty() ? call : call.showing(credential)).with(Headers.NODES, "?"));
                assertThat(answer.status()).as("%s", answer).isEqualTo(status);
                assertThat(answer.header(Headers.NODES)).isEmpty();
                assertThat(answer.header("www-authenticate").isPresent()).isEqualTo(status == 401);
            }
        }
        for (LocalNode node : secured.cluster().nodes()) {
            assertThatThrownBy(() -> RawStream.open(node, credential)).hasMessageStartingWith("HTTP/1.1 " + status);
        }
        assertThat(state()).isEqualTo(before);
    }

    /** Routes that change something are only tried where they must fail. */
    private static void assertOnly(String credential, Set<RouteAccess> met) {
        for (Route route : Route.values()) {
            boolean allowed = route.need() == RouteAccess.NOTHING || met.contains(route.need());
            if (!allowed || route.method().equals("GET")) {
                Answer answer = nodes.get(0)
                        .ask(call(new Contract.Operation(route.method(), route.path()))
                                .showing(credential));
                assertThat(Set.of(401, 403).contains(answer.status()))
                        .as("%s", answer)
                        .isEqualTo(!allowed);
            }
        }
    }

    private static void assertStreamRefusesAll(String credential) throws IOException {
        try (RawStream stream = RawStream.open(secured.cluster().node(1), credential)) {
            stream.send(1, StreamRequest.Kind.CUT, Wanted.encode(List.of(new Wanted(TABLE, 0))));
            assertThat(stream.receive().status()).isEqualTo(403);
            for (Request<?> write : writesByPath.values()) {
                if (!(write instanceof TakePin || write instanceof RenewClaims)) {
                    stream.send(
                            2,
                            StreamRequest.Kind.WRITE,
                            Submission.of(secured.operator().newRequestId().join(), write)
                                    .bytes());
                    assertThat(Json.readReply(stream.receive().body(), Problem.class)
                                    .code())
                            .as("%s", write)
                            .isEqualTo(ErrorCode.FORBIDDEN);
                }
            }
        }
    }

    private static List<Call> guardedCalls() {
        return CONTRACT.operations().stream()
                .filter(operation -> !CONTRACT.isOpen(operation))
                .map(EveryRouteGuardedIT::call)
                .toList();
    }

    private static Call call(Contract.Operation operation) {
        Request<?> write = writesByPath.get(operation.path());
        if (write != null && operation.method().equals("POST")) {
            return Call.post(write);
        }
        if (operation.path().equals(PoolReport.PATH)) {
            return Call.post(PoolReport.PATH, "{\"pool\": \"eve\", \"tables\": [{\"table\": \"" + TABLE + "\"}]}");
        }
        String path = operation
                .path()
                .replace("{table}", TABLE.toString())
                .replace("{voter}", "n9@127.0.0.1:1:2")
                .replaceAll("\\{\\w+}", "x");
        return Call.of(operation.method(), path.equals("/v1/cut") ? path + "?table=" + TABLE : path);
    }

    private static List<Object> state() {
        FedcatClient operator = secured.operator();
        var cluster = operator.cluster().voters().join();
        return List.of(
                operator.cut(TABLE).join().cut(),
                operator.claims(TABLE).join().claims(),
                operator.pins().join().pins(),
                operator.access().join(),
                cluster.leader(),
                cluster.voters());
    }
}
