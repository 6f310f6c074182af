package io.fedcat.cli.support;

import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.TypeConversionException;

/** Lets every command take the model's values, and durations such as {@code 30s}, as arguments. */
public final class Converters {
    private static final Pattern DURATION = Pattern.compile("(\\d{1,9})(ms|s|m|h|d)");
    private static final Map<String, ChronoUnit> UNITS = Map.of(
            "ms", ChronoUnit.MILLIS,
            "s", ChronoUnit.SECONDS,
            "m", ChronoUnit.MINUTES,
            "h", ChronoUnit.HOURS,
            "d", ChronoUnit.DAYS);

    private Converters() {}

    public static void register(CommandLine line) {
        register(line, TableName.class, TableName::parse);
        register(line, ColumnType.class, ColumnType::parse);
        register(line, LaneSet.class, LaneSet::parse);
        register(line, Member.class, Member::parse);
        register(line, RequestId.class, RequestId::parse);
        line.registerConverter(Duration.class, Converters::duration);
    }

    private static <T> void register(CommandLine line, Class<T> type, Function<String, T> parser) {
        line.registerConverter(type, text -> {
            try {
                return parser.apply(text);
            } catch (CatalogException e) {
                throw new TypeConversionException(e.problem().message());
            }
        });
    }

    private static Duration duration(String text) {
        Matcher parts = DURATION.matcher(text);
        if (!parts.matches()) {
            throw new TypeConversionException(
                    "expected a duration such as 500ms, 30s, 10m, 2h or 1d; found '" + text + "'");
        }
        return Duration.of(Long.parseLong(parts.group(1)), UNITS.get(parts.group(2)));
    }
}
