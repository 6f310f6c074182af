package io.fedcat.harness.torture.workload;

import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.model.change.Change;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.Request;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * A writer with every bad habit. It takes claims over, sleeps past their expiry, and commits with old bounds, old
 * schemas and ended tokens. Some of its commits span two tables, of which either may be the one at fault.
 */
final class PaperWriter {
    /** A way to send a request. It gives the receipt, if it heard of one. */
    interface Sender {
        Optional<? extends Receipt> send(Request<?> request, Random random);
    }

    private record Claimed(Job job, List<Long> tokens) {}

    private static final int SHORTEST_TTL_MS = 200;
    private static final int LONGEST_TTL_MS = 1500;
    private static final int MAX_COMMITS = 6;

    private final String name;
    private final Wire wire;
    private final List<TableName> tables;
    private final Sender sender;

    PaperWriter(String name, Wire wire, List<TableName> tables, Sender sender) {
        this.name = name;
        this.wire = wire;
        this.tables = tables;
        this.sender = sender;
    }

    void turn(Random random) {
        Optional<Cut> first = cut(random);
        if (first.isEmpty()) {
            return;
        }
        int table = random.nextInt(tables.size());
        List<Claimed> work = IntStream.range(0, Dice.oneIn(3, random) ? 2 : 1)
                .mapToObj(i -> Job.any(tables.get((table + i) % tables.size()), random))
                .flatMap(job -> claim(job, random).stream())
                .toList();
        List<Long> tokens =
                work.stream().flatMap(claimed -> claimed.tokens().stream()).toList();
        for (int left = work.isEmpty() ? 0 : 1 + random.nextInt(MAX_COMMITS); left > 0; left--) {
            if (Dice.oneIn(30, random)) {
                // What follows is then right in every way, but perhaps for its token.
                Pace.sleepUpTo(LONGEST_TTL_MS, random);
            }
            commit(work, first.get(), random);
            if (Dice.oneIn(6, random)) {
                sender.send(new RenewClaims(tokens), random);
            }
        }
        if (!Dice.oneIn(5, random)) {
            tokens.forEach(token -> sender.send(new ReleaseClaim(token), random));
            if (Dice.oneIn(8, random)) {
                commit(work, first.get(), random);
            }
        }
    }

    private Optional<Claimed> claim(Job job, Random random) {
        List<Long> tokens = new ArrayList<>();
        long ttlMs = random.nextInt(SHORTEST_TTL_MS, LONGEST_TTL_MS);
        for (AcquireClaim ask : job.claims(name, ttlMs, random.nextBoolean(), random)) {
            if (!(sender.send(ask, random).orElse(null) instanceof Receipt.Granted granted)) {
                return Optional.empty();
            }
            tokens.add(granted.claim().token());
        }
        return Optional.of(new Claimed(job, tokens));
    }

    private void commit(List<Claimed> work, Cut old, Random random) {
        Cut fresh = cut(random).orElse(old);
        List<Change> changes = new ArrayList<>();
        for (Claimed claimed : work) {
            TableName table = claimed.job().table();
            Table seen = (Dice.oneIn(15, random) ? old : fresh).table(table);
            long schemaId =
                    (Dice.oneIn(8, random) ? old.table(table) : seen).schema().id();
            Job job = Dice.oneIn(30, random) ? claimed.job().astray() : claimed.job();
            job.change(seen, schemaId, claimed.tokens(), random).ifPresent(changes::add);
        }
        if (!changes.isEmpty()) {
            // The time that a copy would take, in which others can get in between.
            Pace.sleepUpTo(Dice.oneIn(8, random) ? 300 : 10, random);
            sender.send(new Commit(name, changes), random);
        }
    }

    private Optional<Cut> cut(Random random) {
        return wire.reads().cut(name, wire.anyNode(random), tables).join();
    }
}
