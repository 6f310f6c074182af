package io.fedcat.cli.table;

import static io.fedcat.cli.support.Text.count;
import static java.util.stream.Collectors.joining;

import io.fedcat.cli.support.Grid;
import io.fedcat.cli.support.Text;
import io.fedcat.model.change.LayoutSpec;
import io.fedcat.model.report.History;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourcePosition;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tables and their parts, for people. */
final class TableText {
    private TableText() {}

    static String heading(Table table) {
        return "%s: id %d, schema %d, last changed at version %d"
                .formatted(table.name(), table.id(), table.schema().id(), table.changedAt());
    }

    /** The columns, each with its field in every source. */
    static Grid schema(Table table) {
        List<String> headings = new ArrayList<>(List.of("ID", "COLUMN", "TYPE", "KEY"));
        table.sources().forEach(source -> headings.add("IN " + source.name()));
        Grid grid = new Grid(headings.toArray(String[]::new));
        List<Column> columns = table.schema().columns();
        for (int i = 0; i < columns.size(); i++) {
            Column column = columns.get(i);
            List<Object> cells =
                    new ArrayList<>(List.of(column.id(), column.name(), column.type(), column.key() ? "key" : "-"));
            for (Source source : table.sources()) {
                cells.add(field(source.mapping().get(i)));
            }
            grid.row(cells.toArray());
        }
        return grid;
    }

    static String field(Field field) {
        SourcePosition start = field.start();
        return start == null ? field.name() : field.name() + " since " + start.path() + "=" + start.position();
    }

    static Grid sources(Table table) {
        Grid grid = new Grid("SOURCE", "KIND", "SHOWS", "LOCATION");
        for (Source source : table.sources()) {
            String shows = source.bounds() instanceof LaneBounds lanes ? summary(lanes) : summary(source.files());
            grid.row(source.name(), source.kind(), shows, source.location());
        }
        return grid;
    }

    /** A paragraph with a line for each source whose rows move, or nothing. */
    static String movePolicies(Table table) {
        String lines = table.sources().stream()
                .filter(source -> source.move() != null)
                .map(source -> "\nRows move from '" + source.name() + "' " + source.move() + ".")
                .collect(joining());
        return lines.isEmpty() ? "" : "\n" + lines;
    }

    /** A paragraph on how the table is keyed, or nothing. */
    static String upsert(Table table) {
        Upsert upsert = table.schema().upsert();
        if (upsert == null) {
            return "";
        }
        String order = table.schema().orderColumns().stream().map(Column::name).collect(joining(", "));
        return "\n\nEach key has one row. Records are of the format %s, and %s.%s"
                .formatted(
                        upsert.format(),
                        order.isEmpty()
                                ? "the later one wins"
                                : "ordered by %s. The last %s deletes are remembered"
                                        .formatted(order, upsert.rememberDeletes()),
                        upsert.nulls() == null ? "" : " Nulls: %s.".formatted(upsert.nulls()));
    }

    /** A paragraph on how the files' rows are arranged, or nothing. */
    static String layout(Table table) {
        LayoutSpec layout = LayoutSpec.of(table.schema());
        StringJoiner text = new StringJoiner(", and ", "\n\nFiles are ", ".").setEmptyValue("");
        if (!layout.partitionBy().isEmpty()) {
            text.add("partitioned by " + String.join(", ", layout.partitionBy()));
        }
        if (!layout.sortBy().isEmpty()) {
            text.add("sorted by " + String.join(", ", layout.sortBy()));
        }
        return text.toString();
    }

    /** Every lane, or every manifest. */
    static Grid bounds(Source source) {
        if (source.bounds() instanceof LaneBounds lanes) {
            Grid grid = new Grid("SOURCE", "LANE", "START", "END", "REVISION");
            for (int lane = 0; lane < lanes.count(); lane++) {
                Long revision =
                        lane < lanes.revision().size() ? lanes.revision().get(lane) : null;
                grid.row(
                        source.name(),
                        lane,
                        lanes.start().get(lane),
                        lanes.end().get(lane),
                        revision);
            }
            return grid;
        }
        Grid grid = new Grid("SOURCE", "PART", "ROWS", "SCHEMA", "FILE");
        Snapshot snapshot = source.files().snapshot();
        if (snapshot != null) {
            grid.row(source.name(), "snapshot", null, snapshot.schemaId(), snapshot.metadata());
        }
        for (Manifest manifest : source.files().manifests()) {
            grid.row(source.name(), "manifest", manifest.rows(), manifest.schemaId(), manifest.path());
        }
        return grid;
    }

    static Grid history(History history, long clockMs) {
        Grid grid = new Grid("VERSION", "AGE", "AUTHOR", "CHANGE", "TOKEN", "SUMMARY");
        for (History.Entry entry : history.entries()) {
            for (History.Note note : entry.changes()) {
                String age = Text.duration(clockMs - entry.clockMs());
                grid.row(
                        entry.version(),
                        age,
                        Text.signed(entry.author(), entry.principal()),
                        note.type(),
                        token(note),
                        note.summary());
            }
        }
        return grid;
    }

    /** A line for each change, for a stream whose widths are not known beforehand. */
    static String lines(History.Entry entry) {
        return entry.changes().stream()
                .map(note -> "version %d  %s  %s%s  %s"
                        .formatted(
                                entry.version(),
                                Text.signed(entry.author(), entry.principal()),
                                note.type(),
                                note.token() == 0 ? "" : " under token " + note.token(),
                                note.summary()))
                .collect(joining("\n"));
    }

    static String retention(Retention retention) {
        Grid grid = new Grid("KIND", "KEEPS", "LOCATION");
        for (Retention.Store store : retention.stores()) {
            String keeps = switch (store.kind()) {
                case LOG -> "positions from " + span(store.start());
                case ROWS -> "positions from " + span(store.start()) + ", revisions from " + span(store.revision());
                case FILES ->
                    count(store.snapshots().size(), "snapshot") + ", "
                            + count(store.manifests().size(), "manifest");
            };
            grid.row(store.kind(), keeps, store.location());
        }
        for (Retention.Departed source : retention.departed()) {
            String keeps = "nothing of '%s', gone since version %d".formatted(source.source(), source.version());
            grid.row(source.kind(), keeps, source.location());
        }
        return "Versions %d to %d are retained. The last token is %d, and this table has %s.%s\n\n%s"
                .formatted(
                        retention.horizon(),
                        retention.version(),
                        retention.lastToken(),
                        count(retention.liveTokens().size(), "live claim"),
                        retention.paused() ? "\n" + Retention.PAUSE : "",
                        grid);
    }

    private static String summary(LaneBounds lanes) {
        long positions = IntStream.range(0, lanes.count())
                .mapToLong(lane -> lanes.end().get(lane) - lanes.start().get(lane))
                .sum();
        return count(positions, "position") + " in " + count(lanes.count(), "lane");
    }

    private static String summary(FileBounds files) {
        long rows = files.manifests().stream().mapToLong(Manifest::rows).sum();
        String added = count(rows, "row") + " in " + count(files.manifests().size(), "manifest");
        return files.snapshot() == null
                ? added
                : "the rows of snapshot " + files.snapshot().id()
                        + (files.manifests().isEmpty() ? "" : " and " + added);
    }

    /** The least and the greatest of the lanes' values. */
    private static String span(LaneVector values) {
        LongSummaryStatistics all = Arrays.stream(values.toArray()).summaryStatistics();
        return all.getMin() == all.getMax() ? Long.toString(all.getMin()) : all.getMin() + ".." + all.getMax();
    }

    private static @Nullable Long token(History.Note note) {
        return note.token() == 0 ? null : note.token();
    }
}
