package io.fedcat.harness.torture.workload;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.Demand;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.model.access.AccessKey;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.access.Secret;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Lets a guest in and shuts it out again. As soon as either is saved, the guest tries every node. */
final class Doorkeeper {
    private static final Duration VISIT = Duration.ofMillis(300);

    private record ShutOut(Secret secret, ErrorCode due) {}

    private final Wire wire;
    private final FedcatClient admin;
    private final TableName table;
    private final List<ShutOut> shutOut = new ArrayList<>();

    Doorkeeper(Wire wire, FedcatClient admin, TableName table) {
        this.wire = wire;
        this.admin = admin;
        this.table = table;
    }

    void turn(Random random) {
        if (!shutOut.isEmpty()) {
            // No restart, snapshot or new disk since may have let an earlier guest back in.
            expectTurnedAway(Dice.any(shutOut, random));
        }
        Secret secret = Secret.random();
        AccessKey key = secret.keyFor("guest_" + random.nextLong(Long.MAX_VALUE));
        Grant grant = new Grant(key.principal(), Privilege.READ, Scope.ALL);
        if (!save(ChangeAccess.addKey(key, grant))) {
            return;
        }
        AtomicLong welcomeUntil = new AtomicLong(Long.MAX_VALUE);
        knock(secret, call -> {
            if (call.received() < welcomeUntil.get()) {
                expect(call.status() == Call.OK, call, "a cut for a new key");
            }
        });
        Pace.sleep(VISIT);
        welcomeUntil.set(wire.recorder().now());
        boolean revoking = random.nextBoolean();
        ErrorCode due = revoking ? ErrorCode.UNAUTHENTICATED : ErrorCode.FORBIDDEN;
        if (save(revoking ? ChangeAccess.removeKey(key.id()) : ChangeAccess.removeGrants(grant))) {
            ShutOut guest = new ShutOut(secret, due);
            shutOut.add(guest);
            expectTurnedAway(guest);
        }
    }

    private void expectTurnedAway(ShutOut guest) {
        knock(
                guest.secret(),
                call -> expect(
                        call.status() == guest.due().httpStatus(),
                        call,
                        guest.due().label()));
    }

    private boolean save(ChangeAccess change) {
        return admin.submit(change).join() instanceof Outcome.Saved<?>;
    }

    /** It waits for no node, and passes over those that cannot serve. */
    private void knock(Secret secret, Consumer<Call> answered) {
        wire.nodes()
                .forEach(node -> wire.reads()
                        .tryKey("guest", node, table, secret)
                        .thenAccept(call -> {
                            if (call.status() != Call.NO_REPLY && call.status() != ErrorCode.UNAVAILABLE.httpStatus()) {
                                answered.accept(call);
                            }
                        }));
    }

    private void expect(boolean met, Call call, String due) {
        String what = "%s; %s got %d".formatted(due, call, call.status());
        wire.recorder().record(new Demand(Promise.ACCESS_IS_FRESH, what, call.sent(), call.received(), met));
    }
}
