package io.fedcat.workers.event;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.error.CatalogException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each step at the level at which an operator would want it. */
final class LoggingListener implements Listener {
    private static final Logger LOG = LoggerFactory.getLogger("io.fedcat.workers");

    @Override
    public void on(Event event) {
        switch (event.step()) {
            case CLAIMED, SEALED, COPYING, COPIED, STAGED, NOTED, PUBLISHED, RELEASED, RENDERED, SURVEYED, COLLECTING ->
                LOG.debug("{}", event);
            case SAVED, COLLECTED -> LOG.info("{}", event);
            case UNKNOWN, REFUSED, WITHHELD -> LOG.warn("{}", event);
            case LANE_STOPPED -> LOG.error("{}", event);
            case FAILED -> logFailure(event);
        }
    }

    /** Only a failure that may be a bug is worth its stack trace. */
    private static void logFailure(Event event) {
        if (event.cause() instanceof CatalogException || event.cause() instanceof StoreException) {
            LOG.warn("{}", event);
        } else {
            LOG.error("{}", event, event.cause());
        }
    }
}
