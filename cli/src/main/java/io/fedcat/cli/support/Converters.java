package io.fedcat.cli.support;

import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import io.fedcat.model.table.TimeSpan;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.TypeConversionException;

/** Lets every command take the model's values, and durations such as {@code 30s}, as arguments. */
public final class Converters {

    private Converters() {}

    public static void register(CommandLine line) {
        register(line, TableName.class, TableName::parse);
        register(line, ColumnType.class, ColumnType::parse);
        register(line, LaneSet.class, LaneSet::parse);
        register(line, Member.class, Member::parse);
        register(line, RequestId.class, RequestId::parse);
        register(line, Duration.class, text -> TimeSpan.parse(text).duration());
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
}
