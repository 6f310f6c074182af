package io.fedcat.catalog.snapshot;

import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteReader;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Reads the parts of a snapshot.
 *
 * @param runner runs all the tasks in any order before it returns, and throws what any of them throws
 */
public record PartReader(Origin origin, FormatLevel level, Consumer<List<Runnable>> runner) {
    /** The node's side of it. Several threads may use it. */
    public interface Origin {
        InputStream open(String name) throws IOException;
    }

    /** The items of each part. */
    public <T> List<List<T>> read(List<Part> parts, Function<ByteReader, T> decoder) throws IOException {
        List<Reading<List<T>>> readings = parts.stream()
                .map(part -> new Reading<>(() -> read(part, decoder)))
                .toList();
        runner.accept(List.copyOf(readings));
        List<List<T>> items = new ArrayList<>();
        for (Reading<List<T>> reading : readings) {
            items.add(reading.result());
        }
        return items;
    }

    private <T> List<T> read(Part part, Function<ByteReader, T> decoder) throws IOException {
        try (InputStream stream = origin.open(part.name())) {
            FrameReader in = new FrameReader(stream);
            in.useLevel(level);
            List<T> items = in.items(decoder);
            BrokenInvariant.unless(in.finish() == part.checksum(), "the part that the snapshot names", part.name());
            return items;

        } catch (BrokenInvariant e) {
            throw new BrokenInvariant("its part " + part.name() + " is damaged: " + e.getMessage(), e);
        }
    }
}
