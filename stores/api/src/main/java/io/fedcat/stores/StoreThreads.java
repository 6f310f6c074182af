package io.fedcat.stores;

import io.fedcat.data.util.SharedThreads;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** Threads that all tables share for one kind of work on stores. Their answers count as the caller's, so it is not taken to hang. */
public final class StoreThreads {
    private final Executor threads;

    public StoreThreads(String name, int threads) {
        this.threads = new SharedThreads(name, threads);
    }

    public <I, T> List<T> map(Collection<I> items, Function<I, T> work) {
        return map(items, work, () -> {});
    }

    public <I> void forEach(Collection<I> items, Consumer<I> work) {
        map(items, item -> {
            work.accept(item);
            return true;
        });
    }

    /**
     * Returns the results in order, or throws the first item's failure, once all the work has ended.
     *
     * @param work must not use these threads
     * @param onProgress is run on the calling thread whenever an item has begun or ended
     */
    public <I, T> List<T> map(Collection<I> items, Function<I, T> work, Runnable onProgress) {
        List<CompletableFuture<T>> results = new ArrayList<>();
        StoreAnswers answers = StoreAnswers.ofThisThread();
        for (I item : items) {
            boolean isLast = results.size() == items.size() - 1;
            results.add(CompletableFuture.supplyAsync(
                    () -> answers.counting(() -> work.apply(item)), isLast ? Runnable::run : threads));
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
