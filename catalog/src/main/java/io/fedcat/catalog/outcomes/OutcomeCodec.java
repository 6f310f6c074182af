package io.fedcat.catalog.outcomes;

import io.fedcat.catalog.snapshot.Values;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;

/** The binary form of a remembered outcome. It is always saved or refused, never unknown. */
final class OutcomeCodec {
    private static final int REFUSED = 0;
    private static final int COMMITTED = 1;
    private static final int GRANTED = 2;
    private static final int RENEWED = 3;
    private static final int PINNED = 4;
    private static final int RELEASED = 5;
    private static final int ACCESS_CHANGED = 6;

    private OutcomeCodec() {}

    static void write(ByteWriter out, Outcome<?> outcome) {
        if (outcome instanceof Outcome.Refused<?> refused) {
            out.number(REFUSED).text(refused.code().name()).text(refused.message());
            return;
        }
        Receipt receipt = outcome.orThrow();
        if (receipt instanceof Receipt.Committed committed) {
            out.number(COMMITTED).number(committed.version());
        } else if (receipt instanceof Receipt.Granted granted) {
            Values.writeClaim(out.number(GRANTED), granted.claim());
        } else if (receipt instanceof Receipt.Renewed renewed) {
            out.number(RENEWED).list(renewed.ended(), ByteWriter::number);
        } else if (receipt instanceof Receipt.Pinned pinned) {
            Values.writePin(out.number(PINNED), pinned.pin());
        } else {
            out.number(receipt instanceof Receipt.Released ? RELEASED : ACCESS_CHANGED);
        }
    }

    static Outcome<?> read(ByteReader in) {
        return switch (in.upTo(ACCESS_CHANGED)) {
            case REFUSED -> new Outcome.Refused<>(ErrorCode.valueOf(in.text()), in.text());
            case COMMITTED -> new Outcome.Saved<>(new Receipt.Committed(in.number()));
            case GRANTED -> new Outcome.Saved<>(new Receipt.Granted(Values.readClaim(in)));
            case RENEWED -> new Outcome.Saved<>(new Receipt.Renewed(in.list(ByteReader::number)));
            case PINNED -> new Outcome.Saved<>(new Receipt.Pinned(Values.readPin(in)));
            case RELEASED -> new Outcome.Saved<>(new Receipt.Released());
            default -> new Outcome.Saved<>(new Receipt.AccessChanged());
        };
    }
}
