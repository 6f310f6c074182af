package io.fedcat.model.claim;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.ErrorCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Some lanes of a source, written as in {@code 0-63,70}. */
public record LaneSet(List<Run> runs) {
    @Omittable.Empty
    public static final LaneSet NONE = new LaneSet(List.of());

    /** Nearly all of a million claims are on one of these. */
    private static final List<LaneSet> FIRST_FEW = IntStream.rangeClosed(0, 64)
            .mapToObj(count -> count == 0 ? NONE : new LaneSet(List.of(new Run(0, count - 1))))
            .toList();

    private static final Pattern RUN = Pattern.compile("(\\d{1,9})(?:-(\\d{1,9}))?");

    /** The lanes from {@code first} to {@code last}, both included. */
    public record Run(int first, int last) {
        public Run {
            Limits.between("a lane", first, 0, Limits.LANES_PER_SOURCE - 1);
            Limits.between("the last lane of a run", last, first, Limits.LANES_PER_SOURCE - 1);
        }

        @Override
        public String toString() {
            return first == last ? Integer.toString(first) : first + "-" + last;
        }
    }

    /** Sorts and joins the runs, so that equal sets are equal values. */
    public LaneSet {
        List<Run> joined = new ArrayList<>();
        for (Run run : runs.stream().sorted(Comparator.comparingInt(Run::first)).toList()) {
            int previous = joined.size() - 1;
            if (previous >= 0 && run.first <= joined.get(previous).last + 1) {
                joined.set(
                        previous, new Run(joined.get(previous).first, Math.max(joined.get(previous).last, run.last)));
            } else {
                joined.add(run);
            }
        }
        runs = List.copyOf(joined);
    }

    public static LaneSet of(int... lanes) {
        return new LaneSet(
                Arrays.stream(lanes).mapToObj(lane -> new Run(lane, lane)).toList());
    }

    /** The lanes from 0 up to, but not including, {@code count}. */
    public static LaneSet first(int count) {
        return count >= 0 && count < FIRST_FEW.size()
                ? FIRST_FEW.get(count)
                : new LaneSet(List.of(new Run(0, count - 1)));
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static LaneSet parse(String text) {
        // Counted first, since each run takes some fifty times the memory of its text.
        Limits.atMost("runs of lanes", text.chars().filter(c -> c == ',').count() + 1, Limits.LANES_PER_SOURCE);
        return text.isEmpty()
                ? NONE
                : new LaneSet(Arrays.stream(text.split(",", -1))
                        .map(LaneSet::parseRun)
                        .toList());
    }

    private static Run parseRun(String text) {
        Matcher run = RUN.matcher(text);
        if (!run.matches()) {
            throw ErrorCode.MALFORMED.exception("expected lanes as in 0-63,70; found '%.200s'", text);
        }
        int first = Integer.parseInt(run.group(1));
        return new Run(first, run.group(2) == null ? first : Integer.parseInt(run.group(2)));
    }

    public boolean isEmpty() {
        return runs.isEmpty();
    }

    public boolean contains(int lane) {
        int low = 0;
        int high = runs.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (runs.get(middle).last < lane) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < runs.size() && runs.get(low).first <= lane;
    }

    public IntStream stream() {
        return runs.stream().flatMapToInt(run -> IntStream.rangeClosed(run.first, run.last));
    }

    @JsonValue
    @Override
    public String toString() {
        return runs.stream().map(Run::toString).collect(Collectors.joining(","));
    }
}
