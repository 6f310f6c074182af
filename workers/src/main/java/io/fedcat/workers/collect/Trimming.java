package io.fedcat.workers.collect;

import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.hold.ForeignReaders;
import io.fedcat.stores.hold.Holder;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.publish.Joining;
import io.fedcat.workers.turn.ConfirmedRows;
import io.fedcat.workers.turn.TableClient;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** An operator's word that collectors know every table that reads a log. They trim nothing of a topic without it. */
public final class Trimming {
    private Trimming() {}

    /**
     * Gives the table its hold on the log, and then lets collectors trim that log until its holds are lost.
     *
     * @param areAll is asked whether these are all the tables, of any catalog, that read the log
     * @return whether they are
     */
    public static boolean permit(WorkerContext context, String source, Predicate<List<Holder>> areAll) {
        Table table = new TableClient(context).table();
        Source log = table.source(source);
        Joining.join(context, table, log);
        BooleanSupplier permit = () -> context.stores().log(table, log).permitTrimming(areAll);
        return foreignReaders(context, table, log)
                .map(readers -> readers.giveUpIf(permit))
                .orElseGet(permit::getAsBoolean);
    }

    /** They are kept where the log's rows go. It is empty for a table that has taken no record, or has no such store. */
    static Optional<ForeignReaders> foreignReaders(WorkerContext context, Table table, Source log) {
        return Stream.concat(
                        ConfirmedRows.ownFileStores(table).stream(),
                        table.sources().stream().filter(rows -> rows.kind() == SourceKind.ROWS && !rows.isUnwritten()))
                .findFirst()
                .filter(home -> !log.isUnwritten())
                .map(home -> new ForeignReaders(
                        context.stores().log(table, log).holds(),
                        Tenancy.of(table, log),
                        context.stores().open(table, home).noticeBoard()));
    }

    /**
     * Ends the hold that another table of the catalog has left on one of this table's logs.
     *
     * @throws io.fedcat.model.error.CatalogException if that table may still read the log there
     */
    public static void release(WorkerContext context, String source, TableName other) {
        Table table = new TableClient(context).table();
        Source log = table.source(source);
        // Read first, so that the hold of a table that comes meanwhile stays. The catalog refuses it in quarantine.
        Retention retention = new TableClient(context).retention();
        if (new StrandedHolds(context).mayHave(other, log.location())) {
            throw ErrorCode.SOURCE_NOT_EMPTY.exception(
                    "expected %s not to read %s; found that it may. Detach the log from it, and its collector ends its hold",
                    other, log.location());
        }
        List<String> places = retention.sharers().stream()
                .filter(sharer -> sharer.nameDigest().equals(Retention.Sharer.digestOf(sharer.identity(), other)))
                .flatMap(sharer -> Stream.ofNullable(sharer.placeDigest()))
                .toList();
        context.stores().log(table, log).holds().releaseForACopy(other, retention.version(), places);
    }
}
