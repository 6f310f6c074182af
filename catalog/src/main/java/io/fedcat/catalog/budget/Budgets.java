package io.fedcat.catalog.budget;

import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The capacity that the last tick named, and the use of history. The other charges follow from the state, and are kept with it.
 *
 * @param historyBytes all the history that is retained
 * @param excessHistory who wrote the history beyond what is planned for. History does not say whose it is once it is on
 *     disk, so each commit is counted, and each tick scales the counts down to that excess.
 * @param excessOfPrincipals the same by sender, for those who obey shares
 */
public record Budgets(
        Capacity capacity, long historyBytes, Shares excessHistory, Shares excessOfPrincipals, HistoryWriters writers) {
    public static final Budgets UNLIMITED =
            new Budgets(Capacity.UNLIMITED, 0, Shares.NONE, Shares.NONE, HistoryWriters.NONE);

    /** @param recentBytes the history within the retention */
    public Budgets ticked(Capacity newCapacity, long retainedBytes, long recentBytes) {
        Shares excess = excessHistory.scaledDownTo(retainedBytes - newCapacity.plannedHistoryBytes());
        double keptPart = (double) excess.total() / Math.max(1, excessHistory.total());
        return new Budgets(
                newCapacity,
                retainedBytes,
                excess,
                excessOfPrincipals.scaledDownTo((long) (keptPart * excessOfPrincipals.total())),
                writers.ticked(retainedBytes, recentBytes));
    }

    /**
     * Counts a commit's entry, in equal parts for its tables.
     *
     * @param principal its sender, or null if that is not refused once a namespace has used its share
     */
    public Budgets committed(List<TableName> tables, long entryBytes, @Nullable String principal) {
        Shares counts = excessHistory;
        HistoryWriters written = writers;
        for (int i = 0; i < tables.size(); i++) {
            TableName table = tables.get(i);
            long bytes = Math.max(1, entryBytes / tables.size());
            counts = counts.plusUntilTick(table.namespace(), bytes);
            written = written.plus(principal != null ? table.namespace() : HistoryWriters.ADMINS, bytes);
        }
        Shares senders =
                principal == null ? excessOfPrincipals : excessOfPrincipals.plusUntilTick(principal, entryBytes);
        return new Budgets(capacity, historyBytes + entryBytes, counts, senders, written);
    }

    public Use history(String namespace) {
        return new Use(historyBytes, excessHistory.useBy(namespace).ofNamespace());
    }

    /** How much of a namespace's use of history the principal can have caused. */
    public long historyOf(String principal, String namespace) {
        return Math.min(
                excessOfPrincipals.useBy(principal).ofNamespace(),
                history(namespace).ofNamespace());
    }

    public void write(FrameWriter out) throws IOException {
        capacity.write(out.item()).number(historyBytes);
        excessHistory.write(out);
        excessOfPrincipals.write(out);
        writers.write(out);
    }

    public static Budgets read(FrameReader in) throws IOException {
        ByteReader head = in.item();
        return new Budgets(
                Capacity.read(head), head.number(), Shares.read(in), Shares.read(in), HistoryWriters.read(in));
    }
}
