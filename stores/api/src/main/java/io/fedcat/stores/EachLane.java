package io.fedcat.stores;

import io.fedcat.data.util.SharedThreads;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Works on the lanes of a row store side by side. They share nothing, and each mostly waits for its database. */
public final class EachLane {
    /** As many as a process has connections to a database. */
    private static final Executor THREADS = new SharedThreads("fedcat-lanes", 16);

    private EachLane() {}

    public static <L, T> List<T> map(Collection<L> lanes, Function<L, T> work) {
        return map(lanes, work, () -> {});
    }

    /**
     * Returns the results in order, or throws the first lane's failure, once all the work has ended.
     *
     * @param work must not call this method
     * @param onProgress is run on the calling thread whenever a lane has begun or ended
     */
    public static <L, T> List<T> map(Collection<L> lanes, Function<L, T> work, Runnable onProgress) {
        List<CompletableFuture<T>> results = new ArrayList<>();
        StoreAnswers answers = StoreAnswers.ofThisThread();
        for (L lane : lanes) {
            boolean isLast = results.size() == lanes.size() - 1;
            results.add(CompletableFuture.supplyAsync(
                    () -> answers.counting(() -> work.apply(lane)), isLast ? Runnable::run : THREADS));
            onProgress.run();
        }
        for (CompletableFuture<T> result : results) {
            result.handle((value, failure) -> true).join();
            onProgress.run();
        }
        try {
            return results.stream().map(CompletableFuture::join).toList();
        } catch (CompletionException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
