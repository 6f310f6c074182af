package io.fedcat.harness.bench.schedule;

import io.fedcat.harness.bench.workload.Group;
import io.fedcat.harness.bench.workload.Workload;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Picks tables: a group by weight, then a table by its rank at that time. Tables go by their number in the run. */
public final class Popularity {
    private final Draws draws;
    private final long reshuffleEvery;
    private final double[] weightUpTo;
    private final int[] firstTable;
    private final double[][] rankWeightUpTo;
    private final int hottestGroup;

    public Popularity(Workload workload) {
        List<Group> groups = workload.tables();
        draws = new Draws(workload.seed());
        reshuffleEvery = Timeline.seconds(workload.skew().reshuffleEveryS());
        weightUpTo = runningSums(groups.stream().mapToDouble(Group::weight).toArray());
        firstTable = new int[groups.size()];
        rankWeightUpTo = new double[groups.size()][];
        int hottest = 0;
        double highestShare = 0;
        for (int group = 0, tables = 0; group < groups.size(); group++) {
            int count = groups.get(group).count();
            firstTable[group] = tables;
            tables += count;
            rankWeightUpTo[group] = runningSums(IntStream.rangeClosed(1, count)
                    .mapToDouble(rank -> Math.pow(rank, -workload.skew().zipf()))
                    .toArray());
            double share = groups.get(group).weight() / rankWeightUpTo[group][count - 1];
            if (share > highestShare) {
                highestShare = share;
                hottest = group;
            }
        }
        hottestGroup = hottest;
    }

    public int pick(SplittableRandom random, long time) {
        int group = draw(weightUpTo, random);
        return tableOf(group, draw(rankWeightUpTo[group], random), time);
    }

    /** The table with the highest intended cut rate. */
    public int hottest(long time) {
        return tableOf(hottestGroup, 0, time);
    }

    private int tableOf(int group, int rank, long time) {
        long epoch = reshuffleEvery == 0 ? 0 : Math.floorDiv(time, reshuffleEvery);
        long key = draws.key("ranks", epoch * firstTable.length + group);
        return firstTable[group] + Shuffle.apply(key, rankWeightUpTo[group].length, rank);
    }

    private static int draw(double[] upTo, SplittableRandom random) {
        int found = Arrays.binarySearch(upTo, random.nextDouble(upTo[upTo.length - 1]));
        return found < 0 ? -found - 1 : found;
    }

    private static double[] runningSums(double[] weights) {
        for (int i = 1; i < weights.length; i++) {
            weights[i] += weights[i - 1];
        }
        return weights;
    }
}
