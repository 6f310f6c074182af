package io.fedcat.harness.bench.measure;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.IntCountsHistogram;

/** The cells of all generators, merged. */
public final class Measurements {
    private final Map<Series, NavigableMap<Integer, AbstractHistogram>> cells = new HashMap<>();

    public synchronized void add(Cell cell) {
        cells.computeIfAbsent(cell.series(), unused -> new TreeMap<>())
                .computeIfAbsent(cell.second(), unused -> new IntCountsHistogram(Times.DIGITS))
                .add(cell.decode());
    }

    public synchronized List<Series> series(Series.Measure measure) {
        return cells.keySet().stream()
                .filter(series -> series.measure() == measure)
                .toList();
    }

    public Times sum(Series series, Window window) {
        return sum(List.of(series), window);
    }

    public synchronized Times sum(List<Series> chosen, Window window) {
        Times sum = new Times();
        for (Series series : chosen) {
            cells.getOrDefault(series, Collections.emptyNavigableMap())
                    .subMap(window.first(), Math.max(window.first(), window.secondAfter()))
                    .values()
                    .forEach(sum::add);
        }
        return sum;
    }

    /** The wait of every cut that was offered. One that nothing more was heard of has failed. */
    public Times cuts(Window window) {
        return sum(series(Series.Measure.CUT), window)
                .fillTo(sum(Series.LATE, window).count());
    }
}
