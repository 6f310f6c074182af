package io.fedcat.engines.flight.link;

import org.apache.arrow.flight.CallHeaders;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.FlightServerMiddleware;

/** What only tells a call's producer something, and takes no part in the call. */
public interface PlainMiddleware extends FlightServerMiddleware {
    @Override
    default void onBeforeSendingHeaders(CallHeaders outgoing) {}

    @Override
    default void onCallCompleted(CallStatus status) {}

    @Override
    default void onCallErrored(Throwable error) {}
}
