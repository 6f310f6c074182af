package io.fedcat.harness.torture.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.fedcat.model.codec.Json;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.ClaimList;
import io.fedcat.model.report.Clock;
import io.fedcat.model.report.History;
import io.fedcat.model.report.PinList;
import io.fedcat.model.report.TableList;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.RequestKind;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One line of a history. Events say what was sent and seen; only the checks say what it means. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
    /**
     * @param ownCluster whether the history has every write to the catalog, so that every version must be accounted for
     * @param inherits whether the catalog began below format level 18
     */
    record Setup(String scenario, long seed, int nodes, boolean ownCluster, boolean inherits) implements Event {}

    /** One attempt at a commit, or at a request about claims or pins. It got an outcome, a problem or nothing. */
    record Write(
            Call call,
            RequestId id,
            RequestKind kind,
            String body,
            @Omittable @Nullable Outcome<? extends Receipt> outcome,
            @Omittable @Nullable ErrorCode problem)
            implements Event, Exchange {
        public Request<?> request() {
            return Json.read(body.getBytes(UTF_8), kind.type());
        }

        public boolean decided() {
            return outcome instanceof Outcome.Saved<?> || outcome instanceof Outcome.Refused<?>;
        }
    }

    /** A table's value, written once however many cuts hold it. */
    record TableSeen(int number, Table table) implements Event {}

    /** @param tables the numbers of their {@link TableSeen}s */
    record CutRead(Call call, @Omittable @Nullable String pin, long version, long pinnedForMs, List<Integer> tables)
            implements Event, Exchange {}

    record ClockRead(Call call, Clock clock) implements Event, Exchange {}

    record TablesRead(Call call, TableList list) implements Event, Exchange {}

    record ClaimsRead(Call call, TableName table, ClaimList list) implements Event, Exchange {}

    record PinsRead(Call call, PinList list) implements Event, Exchange {}

    record RetentionRead(Call call, TableName table, Retention retention) implements Event, Exchange {}

    record HistoryRead(Call call, TableName table, long after, int limit, History history) implements Event, Exchange {}

    /**
     * A backup, and a cut of a cluster that was restored from it.
     *
     * @param call the one that fetched the backup
     */
    record Restored(Call call, long backupVersion, long version, List<Table> tables) implements Event, Exchange {}

    /** What a restored cluster gave out for its first commit, its first claim and its first new table. */
    record Resumed(long version, long token, long tableId) implements Event {}

    /** A read that got an error, or no reply. */
    record FailedRead(
            Call call, String uri, @Omittable @Nullable ErrorCode problem) implements Event, Exchange {}

    /**
     * The positions {@code [from, to)} of a real log's lane.
     *
     * @param salts for each key of their records, what {@link Cargo#value} made its values from
     */
    record Appended(String location, int lane, long from, long to, Map<String, Integer> salts) implements Event {}

    /** Records for an edited table's log, from a position of one lane on. */
    record Sent(TableName table, int lane, long from, List<Entry> entries) implements Event {
        /** @param amount absent if the record deletes its key */
        public record Entry(
                long id, long seq, @Omittable @Nullable Long amount) {}
    }

    /**
     * What a follower of a table's changes got between two versions.
     *
     * @param corrected whether it was warned of a correction in the row store
     */
    record ChangesRead(TableName table, long after, long version, List<Sent.Entry> rows, boolean corrected)
            implements Event {}

    /**
     * What the sender of a statement was told, if anything certain.
     *
     * @param rows how many it changed
     * @param version the one that it named, or 0 for an error
     */
    record Told(TableName table, String author, long rows, long version) implements Event {}

    /**
     * A reading of all the real rows of a cut.
     *
     * @param pinnedUntil when the cut's pin ran out
     * @param lanes the rows, by the log lane that they were appended to
     * @param route absent for a scan of the stores themselves
     */
    record Scan(
            TableName table,
            long version,
            long pinnedUntil,
            long finished,
            Map<Integer, Tally> lanes,
            @Omittable @Nullable String failure,
            @Omittable @Nullable Route route)
            implements Event {}

    /**
     * An Iceberg REST front's answer to {@code loadTable}.
     *
     * @param askedVersion the version in the table's name, if it had one
     * @param id the snapshot's
     */
    record SnapshotLoaded(
            Call call, TableName table, @Omittable @Nullable Long askedVersion, long id, List<Column> columns)
            implements Event {}

    /**
     * The files of the cache with these names were deleted or damaged, at some time from {@code from} to {@code to}.
     *
     * @param deleted whether at least one file or directory was deleted
     */
    record CacheHarmed(long from, long to, List<String> files, boolean deleted) implements Event {}

    /**
     * A fault that was fully in force from {@code from} to {@code to}.
     *
     * @param stranded the nodes that could reach no majority, by this fault alone
     */
    record FaultDealt(String kind, String detail, long from, long to, List<String> stranded) implements Event {}

    /**
     * A node got SIGTERM while no fault was in force.
     *
     * @param others the voters and read replicas that stayed
     * @param calmFrom since when all of them had served
     */
    record Departure(String node, List<String> others, long calmFrom, long signalled, long gone) implements Event {}

    /**
     * One second of a load whose calls are too many to record one by one.
     *
     * @param cutsServed of those that were offered in this second
     * @param writersLagMs the longest time for which an unsaved publish had been due
     * @param writeFailure why a write timed out, if one did
     */
    record PeakSecond(
            long from,
            long cutsOffered,
            long cutsServed,
            long commitsSaved,
            long writersLagMs,
            @Omittable @Nullable String writeFailure)
            implements Event {}

    /** By how much the term rose from the start of an outage to the end of the load. */
    record Elections(long count) implements Event {}

    record FaultSkipped(String kind, String reason) implements Event {}

    /** A time in which a node did not even answer its health check: it was down, frozen or starved of CPU. */
    record Stall(String node, long from, long to) implements Event {}

    /** Something that the run waited for, or required of a process. */
    record Demand(Promise promise, String what, long from, long to, boolean met) implements Event {}
}
