package io.fedcat.acceptance.support;

import static io.fedcat.acceptance.support.Events.FILES;
import static io.fedcat.acceptance.support.Events.LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.claim.FileToken;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks that a cut of {@link Events} shows each log position once, under one schema. The tests write no data, so each
 * file's name says which positions it would hold.
 */
public final class EveryRowOnce {
    private static final String SEPARATOR = "-";

    private EveryRowOnce() {}

    static String manifest(long token, int lane, long from, long to) {
        return FileToken.prefix(token) + lane + SEPARATOR + from + SEPARATOR + to;
    }

    /** A snapshot of all the positions below these. */
    static String metadata(long token, LaneVector below) {
        return Arrays.stream(below.toArray())
                .mapToObj(Long::toString)
                .collect(Collectors.joining(SEPARATOR, FileToken.prefix(token), ""));
    }

    public static void check(Table table) {
        LaneBounds log = table.source(LOG).lanes();
        FileBounds files = table.source(FILES).files();
        long[] filed = files.snapshot() == null
                ? new long[log.count()]
                : numbersIn(files.snapshot().metadata());
        for (Manifest manifest : files.manifests()) {
            long[] range = numbersIn(manifest.path());
            int lane = (int) range[0];
            assertThat(range[1]).as("where %s begins in %s", manifest, table).isEqualTo(filed[lane]);
            filed[lane] = range[2];
        }
        assertThat(log.start().toArray())
                .as("the log begins where the files end in %s", table)
                .isEqualTo(filed);

        List<Integer> columns =
                table.schema().columns().stream().map(Column::id).toList();
        for (Source source : table.sources()) {
            assertThat(source.mapping().stream().map(Field::column).toList())
                    .as("the mapping of '%s' in %s", source.name(), table)
                    .isEqualTo(columns);
        }
    }

    private static long[] numbersIn(String file) {
        return Stream.of(file.split(SEPARATOR, -1))
                .skip(1)
                .mapToLong(Long::parseLong)
                .toArray();
    }
}
