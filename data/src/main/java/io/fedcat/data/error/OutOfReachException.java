package io.fedcat.data.error;

import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** A store did not answer, failed or refused. That says nothing about its data, so nothing may be given up or passed over for it. */
public class OutOfReachException extends StoreException {
    public OutOfReachException(String message) {
        super(message);
    }

    public OutOfReachException(String message, Throwable cause) {
        super(message, cause);
    }

    /** A failure itself or one of its causes, since libraries wrap what they meet. */
    public static Optional<OutOfReachException> behind(Throwable failure) {
        return chainOf(failure)
                .filter(OutOfReachException.class::isInstance)
                .map(OutOfReachException.class::cast)
                .findFirst();
    }

    /** Whether a failure may be a store's or this machine's, rather than something that was found wrong with what has been read. */
    public static boolean mayExplain(StoreException failure) {
        if (chainOf(failure).anyMatch(MissingDataException.class::isInstance)) {
            return false;
        }
        // A sound record cannot be decoded while the registry that has its schema is out of reach.
        return behind(failure).isPresent()
                || (chainOf(failure).noneMatch(RecordFailure.class::isInstance)
                        && !chainOf(failure).allMatch(StoreException.class::isInstance));
    }

    /** For a {@code catch} that passes over what is absent or damaged. */
    public static void rethrowFrom(Throwable failure) {
        behind(failure).ifPresent(unreached -> {
            throw unreached;
        });
    }

    /** The same, where the caller needs no permission to look. */
    public static void rethrowUnlessDenied(Throwable failure) {
        if (behind(failure).filter(NoPermissionException.class::isInstance).isEmpty()) {
            rethrowFrom(failure);
        }
    }

    private static Stream<Throwable> chainOf(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause);
    }
}
