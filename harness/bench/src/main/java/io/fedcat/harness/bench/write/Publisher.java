package io.fedcat.harness.bench.write;

import io.fedcat.harness.bench.measure.Series;
import io.fedcat.harness.bench.schedule.Dues;
import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Raises the end of every partition of one table, once a period. */
final class Publisher {
    private static final int MAX_OFFSETS = 200;

    private final Desk desk;
    private final KeptClaim claim;
    private final SplittableRandom random;
    private final Dues dues;
    private final Series lag;
    private final CommitTimer timer;
    private final long[] ends;

    Publisher(Desk desk) {
        this.desk = desk;
        this.claim = KeptClaim.toWrite(desk, TablePlan.LOG);
        this.random = desk.random("publisher");
        this.dues = Dues.atRandomPhase(
                Timeline.millis(desk.plan.group().publishers().everyMs()),
                random,
                desk.timeline().start());
        this.timer = desk.timer("publish");
        this.lag = Series.publishLag(desk.plan.groupNumber());
        this.ends = desk.record.table().source(TablePlan.LOG).lanes().end().toArray();
    }

    void awaitDue() {
        desk.at(dues.oldest(), () -> send(appended(dues.take(desk.timeline().now()))));
    }

    void stop() {
        desk.abandon(dues, lag);
    }

    private List<LaneRange> appended(long periods) {
        long[] starts = ends.clone();
        for (long period = 0; period < periods; period++) {
            Arrays.setAll(ends, lane -> ends[lane] + 1 + random.nextInt(MAX_OFFSETS));
        }
        return IntStream.range(0, ends.length)
                .mapToObj(lane -> LaneRange.of(lane, starts[lane], ends[lane]))
                .toList();
    }

    private void send(List<LaneRange> ranges) {
        claim.withToken(token ->
                desk.commit(timer, new Publish(desk.plan.name(), TablePlan.LOG, token, 0, ranges), refusal -> {
                    if (refusal.isEmpty()) {
                        desk.finish(dues, lag);
                        awaitDue();
                    } else {
                        claim.dropIfEnded(refusal.get());
                        desk.after(Desk.RETRY_PAUSE, () -> send(ranges));
                    }
                }));
    }
}
