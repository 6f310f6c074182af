package io.fedcat.harness.simulation.machine;

import io.fedcat.client.transport.InProcessNode;
import io.fedcat.client.transport.InProcessTransport;
import io.fedcat.client.transport.Reply;
import io.fedcat.client.transport.Tasks;
import io.fedcat.local.memory.MemoryNode;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Submission;
import io.fedcat.model.table.CatalogTag;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The way from the simulated processes to a catalog. It loses messages, and tells of each commit that is saved. */
public final class Network implements InProcessNode, AutoCloseable {
    private static final Duration LONGEST_DELAY = Duration.ofSeconds(4);

    /** Is called quietly, before anybody else can see the commit. */
    public interface Witness {
        void saved(Commit commit, @Nullable SimulatedProcess sender);
    }

    private final Machine machine;
    private final Dice dice;
    private final MemoryNode node;
    private final Witness witness;
    private final URI url;

    public Network(Machine machine, Dice dice, MemoryNode node, Witness witness) {
        this.machine = machine;
        this.dice = dice;
        this.node = node;
        this.witness = witness;
        this.url = InProcessTransport.listen(this);
    }

    public URI url() {
        return url;
    }

    @Override
    public CatalogTag tag() {
        return node.tag();
    }

    @Override
    public Tasks newTasks() {
        SimulatedProcess owner = machine.running();
        return new Tasks() {
            @Override
            public void execute(CompletableFuture<?> result, Runnable task) {
                task.run();
            }

            @Override
            public Future<?> after(long delay, TimeUnit unit, Runnable task) {
                CompletableFuture<Void> due = new CompletableFuture<>();
                machine.schedule(Duration.ofNanos(unit.toNanos(delay)), owner, () -> {
                    if (due.complete(null)) {
                        task.run();
                    }
                });
                return due;
            }
        };
    }

    @Override
    public CompletableFuture<Reply> cut(byte[] wanted) {
        return read(() -> node.cut(wanted));
    }

    @Override
    public CompletableFuture<Reply> http(String method, String uri, byte[] body) {
        return read(() -> node.http(method, uri, body));
    }

    @Override
    public CompletableFuture<Reply> submit(byte[] submission) {
        SimulatedProcess sender = machine.running();
        if (!machine.losesMessage("of a write")) {
            return deliver(submission, sender);
        }
        Runnable arrival = () -> deliver(submission, sender).join();
        switch (dice.between(1, 3)) {
            case 1 -> arrival.run();
            case 2 -> machine.schedule(dice.upTo(LONGEST_DELAY), null, arrival);
            default -> {}
        }
        return lost();
    }

    @Override
    public void close() {
        InProcessTransport.stopListening(url);
        node.close();
    }

    /** Few reads are lost, since most of them end the work before it has come to its writes. */
    private CompletableFuture<Reply> read(Supplier<CompletableFuture<Reply>> call) {
        return machine.mayBeHarmed() && dice.oneIn(8) && machine.losesMessage("of a read") ? lost() : call.get();
    }

    private CompletableFuture<Reply> deliver(byte[] submission, @Nullable SimulatedProcess sender) {
        long before = node.catalog().current().version();
        CompletableFuture<Reply> reply = node.submit(submission);
        if (node.catalog().current().version() > before
                && Submission.decode(submission).request() instanceof Commit commit) {
            try {
                machine.quietly(() -> witness.saved(commit, sender));
            } catch (RuntimeException | AssertionError e) {
                machine.fail(e);
            }
        }
        return reply;
    }

    private static CompletableFuture<Reply> lost() {
        return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.exception("a simulated loss of a message"));
    }
}
