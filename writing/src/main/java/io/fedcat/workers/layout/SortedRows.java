package io.fedcat.workers.layout;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Gathering;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Rows in the heap, in the order of a {@link SortKey}. Equal ones keep their order. It is a radix sort, word by word, so it compares no rows. */
final class SortedRows {
    private static final int FEW = 48;

    private final SortKey key;
    private final Gathering batches;
    private final int[] order;
    private final int[] otherOrder;
    private final long[] words;
    private final long[] otherWords;
    private final BitSet beginsPartition = new BitSet();

    /** @param references the rows to sort, as {@link Gathering#reference} names them. The array is changed. */
    SortedRows(SortKey key, List<Batch> batches, int[] references) {
        this.key = key;
        this.batches = new Gathering(batches);
        this.order = references;
        this.otherOrder = new int[order.length];
        this.words = new long[order.length];
        this.otherWords = new long[order.length];
        sort(0, order.length, 0);
        beginsPartition.set(order.length);
    }

    int size() {
        return order.length;
    }

    /** Where the partition of a row ends. */
    int endOfPartition(int row) {
        return beginsPartition.nextSetBit(row + 1);
    }

    long[] partitionOf(int row) {
        return key.partitionOf(batches.batchOf(order[row]), Gathering.rowOf(order[row]));
    }

    Batch slice(int from, int to) {
        return batches.of(Arrays.copyOfRange(order, from, to));
    }

    /** The rows agree in all earlier words. */
    private void sort(int from, int to, int word) {
        if (word <= key.partitionWords()) {
            beginsPartition.set(from);
        }
        if (to - from < 2 || word == key.words()) {
            return;
        }
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        boolean isSorted = true;
        for (int i = from; i < to; i++) {
            words[i] = key.word(word, batches.batchOf(order[i]), Gathering.rowOf(order[i]));
            isSorted &= words[i] >= most;
            least = Math.min(least, words[i]);
            most = Math.max(most, words[i]);
        }
        if (!isSorted && to - from <= FEW) {
            sortByInsertion(from, to);
        } else if (!isSorted) {
            int bits = to - from < 4096 ? 8 : 11;
            for (int shift = 0; shift < Long.SIZE - Long.numberOfLeadingZeros(most - least); shift += bits) {
                distribute(from, to, least, shift, bits);
            }
        }
        for (int start = from, end = from; start < to; start = end) {
            long value = words[start];
            while (end < to && words[end] == value) {
                end++;
            }
            sort(start, end, key.after(word, value));
        }
    }

    private void sortByInsertion(int from, int to) {
        for (int i = from + 1; i < to; i++) {
            long word = words[i];
            int reference = order[i];
            int at = i;
            for (; at > from && words[at - 1] > word; at--) {
                words[at] = words[at - 1];
                order[at] = order[at - 1];
            }
            words[at] = word;
            order[at] = reference;
        }
    }

    private void distribute(int from, int to, long least, int shift, int bits) {
        int mask = (1 << bits) - 1;
        int[] next = new int[mask + 2];
        next[0] = from;
        for (int i = from; i < to; i++) {
            next[((int) ((words[i] - least) >>> shift) & mask) + 1]++;
        }
        for (int digit = 1; digit <= mask; digit++) {
            next[digit] += next[digit - 1];
        }
        for (int i = from; i < to; i++) {
            int at = next[(int) ((words[i] - least) >>> shift) & mask]++;
            otherWords[at] = words[i];
            otherOrder[at] = order[i];
        }
        System.arraycopy(otherWords, from, words, from, to - from);
        System.arraycopy(otherOrder, from, order, from, to - from);
    }
}
