package io.fedcat.catalog.snapshot;

import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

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
    public <T> List<List<T>> read(List<Part> parts, Function<ByteReader, T> decoder) {
        List<List<T>> items = new ArrayList<>(Collections.nCopies(parts.size(), List.of()));
        runner.accept(IntStream.range(0, parts.size())
                .<Runnable>mapToObj(i -> () -> items.set(i, read(parts.get(i), decoder)))
                .toList());
        return items;
    }

    private <T> List<T> read(Part part, Function<ByteReader, T> decoder) {
        try (InputStream stream = origin.open(part.name())) {
            FrameReader in = new FrameReader(stream);
            in.useLevel(level);
            List<T> items = in.items(decoder);
            BrokenInvariant.unless(in.finish() == part.checksum(), "the part that the snapshot names", part.name());
            return items;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (BrokenInvariant e) {
            throw new BrokenInvariant("its part " + part.name() + " is damaged: " + e.getMessage(), e);
        }
    }
}
