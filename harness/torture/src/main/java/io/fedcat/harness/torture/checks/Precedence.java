package io.fedcat.harness.torture.checks;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Instants that are each known to lie in a span of time, and some of which must come before others. They can be put in
 * one order exactly if there is no cycle, and no instant must follow one whose span begins after its own has ended.
 */
final class Precedence {
    /** Something that happened at one instant. */
    static final class Moment {
        private final Object what;
        private final long earliest;
        private final long latest;
        private final List<Moment> after = new ArrayList<>();
        private final List<Moment> before = new ArrayList<>();
        private int unplacedBefore;
        /** Of this and all that must precede it, the one whose span begins last. */
        private Moment bound = this;
        /** The step by which {@link #bound} leads here. */
        private Moment previous = this;

        private Moment(Object what, long earliest, long latest) {
            this.what = what;
            this.earliest = earliest;
            this.latest = latest;
        }

        Object what() {
            return what;
        }

        long latest() {
            return latest;
        }

        void precedes(Moment later) {
            after.add(later);
            later.before.add(this);
            later.unplacedBefore++;
        }

        @Override
        public String toString() {
            return what.toString();
        }
    }

    private final List<Moment> moments = new ArrayList<>();

    Moment add(Object what, long earliest, long latest) {
        Moment moment = new Moment(what, earliest, latest);
        moments.add(moment);
        return moment;
    }

    /** Chains in which each must precede the next, although the last cannot have come after the first. Call it once. */
    List<List<Moment>> contradictions() {
        List<List<Moment>> chains = new ArrayList<>();
        Deque<Moment> ready = new ArrayDeque<>();
        moments.stream().filter(moment -> moment.unplacedBefore == 0).forEach(ready::add);
        while (!ready.isEmpty()) {
            Moment moment = ready.remove();
            if (moment.bound.earliest > moment.latest) {
                chains.add(chainTo(moment));
                // Or everything that follows it would be reported too.
                moment.bound = moment;
                moment.previous = moment;
            }
            for (Moment later : moment.after) {
                if (moment.bound.earliest > later.bound.earliest) {
                    later.bound = moment.bound;
                    later.previous = moment;
                }
                if (--later.unplacedBefore == 0) {
                    ready.add(later);
                }
            }
        }
        unplaced(moments).map(Precedence::cycleBefore).ifPresent(chains::add);
        return chains;
    }

    private static List<Moment> chainTo(Moment last) {
        Deque<Moment> chain = new ArrayDeque<>(List.of(last));
        while (!chain.getFirst().previous.equals(chain.getFirst())) {
            chain.addFirst(chain.getFirst().previous);
        }
        return List.copyOf(chain);
    }

    private static List<Moment> cycleBefore(Moment start) {
        Set<Moment> walked = new LinkedHashSet<>();
        Moment moment = start;
        while (walked.add(moment)) {
            moment = unplaced(moment.before).orElseThrow();
        }
        List<Moment> path = new ArrayList<>(walked);
        List<Moment> cycle = path.subList(path.indexOf(moment), path.size());
        Collections.reverse(cycle);
        return cycle;
    }

    private static Optional<Moment> unplaced(List<Moment> among) {
        return among.stream().filter(moment -> moment.unplacedBefore > 0).findFirst();
    }
}
