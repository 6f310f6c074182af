package io.fedcat.stores.kafka;

import io.fedcat.data.error.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The versions of a subject, oldest first. It asks for each only once it is needed. Any number of threads may use it. */
final class SubjectHistory {
    /** For so long it is believed that no later version exists. A newer writer's own schema needs no history to be read. */
    private static final Duration END_KEPT_FOR = Duration.ofMinutes(1);

    private final RegistrySchemas registry;
    private final String subject;
    private final List<WriterSchema> versions = new ArrayList<>();
    private int next = 1;

    /** Why the last request for the next version gave none, unless there is none. */
    private @Nullable StoreException refusal;

    private long endKeptUntilNanos = System.nanoTime();

    SubjectHistory(RegistrySchemas registry, String subject) {
        this.registry = registry;
        this.subject = subject;
    }

    /** A schema that is new to this process may be a later version. */
    synchronized void mayHaveGrown() {
        endKeptUntilNanos = System.nanoTime();
    }

    /** Whether the registry says that it has no such subject. */
    synchronized boolean isMissing(Runnable probe) {
        return at(0, false, probe).isEmpty() && !(refusal instanceof RegistryClient.Failure);
    }

    /**
     * @param isNeeded whether a value depends on them, so that no refusal may be taken for their end
     * @param probe throws unless the registry gives a schema by its id
     */
    synchronized Optional<WriterSchema> at(int index, boolean isNeeded, Runnable probe) {
        while (index >= versions.size()
                && (System.nanoTime() - endKeptUntilNanos >= 0 || (isNeeded && refusal != null))) {
            Optional<WriterSchema> version = nextIfOffered(probe);
            if (isNeeded && refusal != null) {
                throw new StoreException(
                        "expected the versions of the subject '%.200s', since a record lacks a column's field and only they tell whether it was renamed. Let the registry's login and any gateway give them, or set schema.registry.renamed.fields to 'none' if no producer renames one"
                                .formatted(subject),
                        refusal);
            }
            version.ifPresent(versions::add);
            // An end that was only a refusal must not hide the versions after this one.
            endKeptUntilNanos = System.nanoTime() + (version.isEmpty() ? END_KEPT_FOR.toNanos() : 0);
        }
        return index < versions.size() ? Optional.of(versions.get(index)) : Optional.empty();
    }

    /** Consumers need only ids, so a gateway or a login may offer no more. That is believed if it refuses before and after giving one. */
    private Optional<WriterSchema> nextIfOffered(Runnable probe) {
        for (boolean isUp = false; ; isUp = true) {
            try {
                Optional<WriterSchema> version = next();
                // A writer's schema is a version of some subject, so this is not that one, or the registry lags.
                refusal = version.isEmpty() && versions.isEmpty()
                        ? new StoreException(
                                "found no such subject. If producers name subjects after their records, set value.subject.name.strategy or key.subject.name.strategy as they do")
                        : null;
                return version;
            } catch (RegistryClient.Failure e) {
                if (e.isOverload()) {
                    throw e;
                }
                if (isUp) {
                    refusal = e;
                    return Optional.empty();
                }
                probe.run();
            }
        }
    }

    private Optional<WriterSchema> next() {
        int number = next;
        Optional<RegistrySchemas.Found> found = registry.version(subject, number);
        if (found.isEmpty()) {
            // Versions that were deleted for good leave gaps.
            number = registry.versions(subject).stream()
                    .filter(listed -> listed >= next)
                    .findFirst()
                    .orElse(0);
            found = number == 0 ? found : registry.version(subject, number);
        }
        next = found.isPresent() ? number + 1 : next;
        return found.map(RegistrySchemas.Found::schema);
    }
}
