package io.fedcat.model.report;

import io.fedcat.model.retention.Pin;
import java.util.List;

/** The live named pins, in the order of their names. */
public record PinList(long clockMs, long horizon, List<Pin> pins) {
    public PinList {
        pins = List.copyOf(pins);
    }
}
