package io.fedcat.harness.bench.measure;

/** The seconds from {@code first} up to {@code end}. Only a run's own end may lie within a second. */
public record Window(int first, double end) {
    public static Window ofSecond(int second) {
        return new Window(second, second + 1);
    }

    public int secondAfter() {
        return (int) Math.ceil(end);
    }

    public double perSecond(long count) {
        return end > first ? Math.round(10 * count / (end - first)) / 10.0 : 0;
    }
}
