package io.fedcat.harness.bench.generator;

import io.fedcat.harness.bench.schedule.Share;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where one generator's threads run. Each thread of readers has a core to itself, because a cut would be late by a whole
 * time slice whenever the collector, a compiler or a writer came between. Those share the other cores.
 *
 * @param readers a core for each thread of readers
 * @param others the cores of all other threads, of all the generators on this machine
 * @param otherThreads this generator's share of those
 * @param pinned false if the cores are only counted
 */
public record Seats(List<Integer> readers, List<Integer> others, int otherThreads, boolean pinned) {
    /** One for a generator's writers and one for its collector. A collector that falls behind stops it for seconds. */
    private static final int OTHERS_EACH = 2;

    /** The readers' share of the cores in a run of commits, whose writers need most of them. */
    public static final double BESIDE_TIRELESS_WRITERS = 0.1;

    /** @param readersShare the part of the work that is cuts. The readers get four fifths of the cores at most */
    public static Seats of(List<Integer> cores, boolean mayPin, Share generator, double readersShare) {
        int generators = generator.count();
        int besideOthers = Math.max(generators, cores.size() - OTHERS_EACH * generators);
        int mostForReaders = Math.max(
                1, Math.min((int) (readersShare * cores.size()), Math.min(Integer.parseInt(System.getenv().getOrDefault("READERS", "" + 4 * cores.size() / 5)), besideOthers)));
        int each = Math.max(1, mostForReaders / generators);
        int forReaders = Math.min(each * generators, mostForReaders);
        List<Integer> readers = IntStream.range(0, each)
                .mapToObj(thread -> cores.get((generator.index() * each + thread) % forReaders))
                .toList();
        List<Integer> others = cores.subList(forReaders, cores.size());
        return new Seats(readers, others, Math.max(1, others.size() / generators), mayPin && !others.isEmpty());
    }

    List<Integer> all() {
        return Stream.concat(readers.stream(), others.stream()).toList();
    }
}
