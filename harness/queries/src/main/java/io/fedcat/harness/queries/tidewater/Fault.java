package io.fedcat.harness.queries.tidewater;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.queries.rig.Product;
import io.fedcat.local.Patience;
import io.fedcat.local.Signals;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;

/** One process is killed and started again at once, or frozen for a while. */
record Fault(Action action, Victim victim) {
    private static final Duration FROZEN_FOR = Duration.ofSeconds(20);

    enum Action {
        KILL,
        FREEZE
    }

    enum Victim {
        POOL,
        FRONT,
        SQL,
        LEADER
    }

    /** Picocli's converter, for text such as {@code kill-pool}. */
    static Fault parse(String text) {
        String[] words = text.toUpperCase(Locale.ROOT).split("-", 2);
        return new Fault(Action.valueOf(words[0]), Victim.valueOf(words[words.length - 1]));
    }

    /** The name of the process to strike. Of several pools, it is the one that publishes. */
    String choose(Product product, FedcatClient catalog) throws IOException {
        return switch (victim) {
            case FRONT -> Deployment.FRONT + 1;
            case SQL -> Deployment.SQL;
            case LEADER ->
                product.nodes().stream()
                        .filter(Product.Node::isLeader)
                        .findAny()
                        .orElseThrow()
                        .name();
            case POOL ->
                catalog.claims(Deployment.TABLE).join().claims().stream()
                        .filter(claim -> claim.source().equals(Deployment.LOG) && claim.kind() == ClaimKind.WRITE)
                        .map(Claim::holder)
                        .flatMap(holder -> product.processes().keySet().stream()
                                .filter(name -> holder.matches(".*\\b" + name + "\\b.*")))
                        .findAny()
                        .orElseThrow();
        };
    }

    void strike(Product product, String name) throws IOException, InterruptedException {
        ProcessHandle process = product.process(name);
        if (action == Action.KILL) {
            process.destroyForcibly();
            Patience.until(Duration.ofSeconds(1), () -> !process.isAlive());
            product.restart(name);
        } else {
            Signals.freeze(process.pid());
            Thread.sleep(FROZEN_FOR.toMillis());
            Signals.thaw(process.pid());
        }
    }
}
