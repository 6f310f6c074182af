package io.fedcat.model.codec;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A list as runs copied from a base list and items spelt out. Its size follows what changed. */
public final class ListDelta<T> {
    private static final int END = 0;
    private static final int ITEMS = 1;
    private static final int RUN = 2;

    private final ByteWriter out;
    private final List<T> base;
    private final List<T> target;
    private final Packing<T> packing;

    /** The indexes of an item that both lists have. */
    private record Match(int inBase, int inTarget) {
        static final Match AT_START = new Match(0, 0);
    }

    private ListDelta(ByteWriter out, List<T> base, List<T> target, Packing<T> packing) {
        this.out = out;
        this.base = base;
        this.target = target;
        this.packing = packing;
    }

    @SuppressWarnings("ReferenceEquality") // Successive versions share their unchanged lists.
    public static <T> void write(ByteWriter out, List<T> base, List<T> target, Packing<T> packing) {
        boolean same = base == target || (base.size() == target.size() && base.equals(target));
        out.flag(same);
        if (!same) {
            new ListDelta<>(out, base, target, packing).writeSteps();
            out.number(END);
        }
    }

    public static <T> List<T> read(ByteReader in, List<T> base, int most, Packing<T> packing) {
        if (in.flag()) {
            return base;
        }
        PackedList<T> packedBase = PackedList.of(packing, base);
        PackedList.Builder<T> target = new PackedList.Builder<>(packing);
        for (int step = in.upTo(RUN); step != END; step = in.upTo(RUN)) {
            if (step == ITEMS) {
                target.read(in, in.upTo(most - target.size()));
            } else {
                int from = in.upTo(base.size());
                target.add(packedBase, from, from + in.upTo(Math.min(base.size() - from, most - target.size())));
            }
        }
        return target.build();
    }

    /** Nodes cut equal lists into different chunks, and must write the same history. So only the items decide. */
    private void writeSteps() {
        int written = 0;
        for (Match match = nearestMatch(0, 0); match != null; ) {
            int run = sameFrom(match);
            writeItems(written, match.inTarget);
            out.number(RUN).number(match.inBase).number(run);
            written = match.inTarget + run;
            match = nearestMatch(match.inBase + run, written);
        }
        writeItems(written, target.size());
    }

    /** Looks ahead in both lists at the same pace, so that it reads about as many items as have changed. */
    private @Nullable Match nearestMatch(int inBase, int inTarget) {
        if (inBase == base.size() || inTarget == target.size()) {
            return null;
        }
        if (at(base, inBase).equals(at(target, inTarget))) {
            return new Match(inBase, inTarget);
        }
        Map<T, Integer> passedInBase = new HashMap<>();
        Map<T, Integer> passedInTarget = new HashMap<>();
        for (int old = inBase, next = inTarget; old < base.size() || next < target.size(); old++, next++) {
            Integer found = old < base.size() ? pass(at(base, old), old, passedInBase, passedInTarget) : null;
            if (found != null) {
                return new Match(old, found);
            }
            found = next < target.size() ? pass(at(target, next), next, passedInTarget, passedInBase) : null;
            if (found != null) {
                return new Match(found, next);
            }
        }
        return null;
    }

    /** Notes an item of one list, and says where it was passed in the other, if it was. */
    private @Nullable Integer pass(T item, int index, Map<T, Integer> own, Map<T, Integer> other) {
        own.putIfAbsent(item, index);
        return other.get(item);
    }

    private int sameFrom(Match match) {
        if (base instanceof PackedList<T> was && target instanceof PackedList<T> is) {
            return was.sameFrom(match.inBase, is, match.inTarget);
        }
        if (base instanceof GrowingList<T> was && target instanceof GrowingList<T> is && match.equals(Match.AT_START)) {
            return was.sameAtStart(is);
        }
        int most = Math.min(base.size() - match.inBase, target.size() - match.inTarget);
        int same = 0;
        while (same < most && base.get(match.inBase + same).equals(target.get(match.inTarget + same))) {
            same++;
        }
        return same;
    }

    private void writeItems(int from, int to) {
        if (from == to) {
            return;
        }
        out.number(ITEMS).number(to - from);
        if (to - from == target.size() && target instanceof PackedList<T> packed) {
            packed.writeTo(out);
        } else {
            for (int index = from; index < to; index++) {
                packing.write(out, at(target, index));
            }
        }
    }

    private T at(List<T> list, int index) {
        return list instanceof PackedList<T> packed ? packed.pick(index) : list.get(index);
    }
}
