package io.fedcat.data.row;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.table.Field;
import io.fedcat.model.table.SourcePosition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Empties a column in Debezium's changes from before its {@link Field#start}. That depends on the record alone, so every reader agrees. */
final class FieldStarts {
    private static final String LSN = "source.lsn";
    private static final Pattern NUMBER = Pattern.compile("\"?(\\d{1,18})\"?");

    /** The JSON of {@code source.sequence}, whose last number is a place in PostgreSQL's log too. */
    private static final Pattern SEQUENCE = Pattern.compile(".*\\D(\\d{1,18})\\W*");

    private static final int NOWHERE = -1;

    /** @param sequencePlace for an incremental snapshot's rows, which have no {@code source.lsn} */
    private record Start(int place, SourcePosition first, int positionPlace, int sequencePlace) {}

    private final List<Start> starts = new ArrayList<>();

    /** @param decode has the JSON at a path decoded, and gives its place */
    FieldStarts(List<Field> fields, ToIntFunction<String> decode) {
        for (int place = 0; place < fields.size(); place++) {
            SourcePosition first = fields.get(place).start();
            if (first != null && first.position() > 0) {
                String path = requireNonNull(first.path());
                starts.add(new Start(
                        place,
                        first,
                        decode.applyAsInt(path),
                        path.equals(LSN) ? decode.applyAsInt("source.sequence") : NOWHERE));
            }
        }
    }

    /** @throws io.fedcat.data.error.MisfitException if the record has a value in such a field, and no position */
    void hideFormerValues(Projection decoded, int lane, long position, @Nullable Object[] values) {
        for (int i = 0; i < starts.size(); i++) {
            Start start = starts.get(i);
            if (values[start.place] == null) {
                continue;
            }
            long own = numberIn(values[start.positionPlace], NUMBER);
            if (own < 0 && start.sequencePlace != NOWHERE) {
                own = numberIn(values[start.sequencePlace], SEQUENCE);
            }
            if (own < 0 && !decoded.addedAfter(lane, position).get(start.place)) {
                throw decoded.misfit(
                        lane,
                        position,
                        ("expected a number at %s, which tells the values of '%s' from a former column's; found none. Go by another"
                                        + " field with: fedcat schema remap-column ... --since source.FIELD=POSITION")
                                .formatted(
                                        start.first.path(),
                                        decoded.columns().get(start.place).name()));
            }
            if (own < start.first.position()) {
                values[start.place] = null;
            }
        }
    }

    private static long numberIn(@Nullable Object json, Pattern form) {
        Matcher number = form.matcher(String.valueOf(json instanceof Encoded text ? text.value() : json));
        return number.matches() ? Long.parseLong(number.group(1)) : -1;
    }
}
