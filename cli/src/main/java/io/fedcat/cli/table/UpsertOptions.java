package io.fedcat.cli.table;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.Text;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.keyed.Rekeying;
import io.fedcat.workers.turn.TableClient;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code table upsert}. */
final class UpsertOptions {
    /** @param dropped how many rows were not their key's latest */
    record Result(TableName table, boolean keyed, long dropped) {
        String text() {
            return keyed
                    ? "%s is keyed. Dropped %s.".formatted(table, Text.count(dropped, "duplicate"))
                    : table + " is not keyed.";
        }
    }

    @Option(
            names = "--order-by",
            paramLabel = "COLUMN",
            split = ",",
            description = "A record with lower values in these than its key's row is ignored.")
    List<String> orderBy = new ArrayList<>();

    @Option(names = "--no-order", description = "Let the later record win, whatever its values.")
    boolean dropsOrder;

    @Option(names = "--debezium", negatable = true, description = "The records are Debezium's envelopes.")
    @Nullable
    Boolean debezium;

    @Option(
            names = "--remember-deletes",
            paramLabel = "COUNT",
            description = "How many of the latest deletes a replay cannot undo. Default: a million.")
    int rememberDeletes;

    @Option(
            names = "--nulls",
            paramLabel = "kept|no_defaults",
            description =
                    "Debezium's converter keeps nulls, or no column of the source that can be null has a default.")
    Upsert.@Nullable Nulls nulls;

    @Option(names = "--drop-duplicates", description = "Delete the rows that are not their key's latest.")
    boolean dropsDuplicates;

    @Option(
            names = "--forget-deletes",
            description = "Forget the remembered deletes, so that any record can bring their keys back.")
    boolean forgetsDeletes;

    @Option(
            names = "--keep-positions",
            description = "The columns' positions from --since still hold for the records that will come.")
    boolean keepsPositions;

    @Option(
            names = "--rows-as-they-are",
            description = "Key exactly the rows that a plain table shows, and apply none of its earlier deletes.")
    boolean takesRowsAsTheyAre;

    @Option(names = "--off", description = "Let each later record add a row again. It needs --forget-deletes.")
    boolean off;

    Result apply(WorkerContext context, Consumer<String> warn) {
        TableName name = context.table();
        if (off) {
            if (debezium != null
                    || nulls != null
                    || dropsDuplicates
                    || takesRowsAsTheyAre
                    || keepsPositions
                    || rememberDeletes != 0
                    || dropsOrder
                    || !orderBy.isEmpty()) {
                throw ExitCode.USAGE.failure("expected --off with only --forget-deletes; found other options too");
            }
            if (!forgetsDeletes) {
                throw ExitCode.USAGE.failure(
                        "expected --forget-deletes beside --off, since a plain table neither remembers nor applies deletes; found none. Nothing was changed");
            }
            Rekeying.turnOff(context);
            return new Result(name, false, 0);
        }
        Table table = new TableClient(context).table();
        UpsertSpec upsert = laidOver(table.schema());
        if (upsert.format() == Upsert.Format.DEBEZIUM && (forgetsDeletes || !table.keyed()) && !keepsPositions) {
            requireNoPositions(table);
        }
        Set<Rekeying.Loss> accepted = EnumSet.noneOf(Rekeying.Loss.class);
        if (dropsDuplicates) {
            accepted.add(Rekeying.Loss.DUPLICATES);
        }
        if (forgetsDeletes) {
            accepted.add(Rekeying.Loss.DELETES);
        }
        if (takesRowsAsTheyAre) {
            accepted.add(Rekeying.Loss.PAST);
        }
        long duplicates = Rekeying.apply(context, upsert, accepted, warn);
        if (duplicates > 0 && !dropsDuplicates) {
            throw ExitCode.REFUSED.failure(
                    "expected one row for each key; found %s more. Nothing was changed. To keep only each key's latest, add --drop-duplicates"
                            .formatted(duplicates));
        }
        return new Result(name, true, duplicates);
    }

    /** A table that begins anew may be filled from another server, where a position means nothing. */
    private static void requireNoPositions(Table table) {
        List<String> positioned = table.sources().stream()
                .flatMap(source -> source.mapping().stream())
                .filter(field -> field.start() != null && field.start().position() > 0)
                .map(TableText::field)
                .toList();
        if (!positioned.isEmpty()) {
            throw ExitCode.REFUSED.failure(
                    ("expected to be told whether the columns' positions still hold; found %s. Nothing was changed. To go on, add"
                                    + " --keep-positions. If records will come from a server with other positions, also run for each,"
                                    + " before they come: fedcat schema remap-column %s COLUMN LOG FIELD --since 0")
                            .formatted(String.join(", ", positioned), table.name()));
        }
    }

    /** An option that is not given stays as the table has it. */
    private UpsertSpec laidOver(Schema schema) {
        if (dropsOrder && !orderBy.isEmpty()) {
            throw ExitCode.USAGE.failure("expected --order-by or --no-order; found both");
        }
        Upsert present = schema.upsert();
        boolean isDebezium = debezium == null ? schema.recordFormat() == Upsert.Format.DEBEZIUM : debezium;
        return new UpsertSpec(
                orderBy.isEmpty() && !dropsOrder
                        ? schema.orderColumns().stream().map(Column::name).toList()
                        : orderBy,
                isDebezium ? Upsert.Format.DEBEZIUM : null,
                rememberDeletes == 0 && present != null ? present.rememberDeletes() : rememberDeletes,
                nulls == null && isDebezium && present != null ? present.nulls() : nulls);
    }
}
