package io.fedcat.stores.kafka;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.LogEnds;
import io.fedcat.stores.LogErrors;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.LogTail;
import io.fedcat.stores.LogWatch;
import io.fedcat.stores.LogWriter;
import io.fedcat.stores.hold.Board;
import io.fedcat.stores.hold.CopyProofs;
import io.fedcat.stores.hold.Holder;
import io.fedcat.stores.hold.Holds;
import io.fedcat.stores.hold.TrimLimit;
import io.fedcat.stores.location.Tenancy;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** A log that is a Kafka topic: a lane is a partition, and a position an offset. */
final class KafkaLog implements LogStore {
    /** A mover asks about every lane in every round. */
    private static final Duration POLICY_KEPT_FOR = Duration.ofSeconds(2);

    private final Tenancy tenancy;
    private final TopicOptions options;
    private final Clients clients;
    private final Topic topic;
    private final TopicChecks checks;
    private final Map<Uuid, LogBoards> boardsByTopicId = new ConcurrentHashMap<>();
    private final BoardReadings readings;
    private final WriterSchemas schemas;
    private final RangeFetch rangeFetch;
    private final TailFetch tailFetch;
    private final TimeSearch timeSearch;
    private volatile @Nullable KnownPolicy knownPolicy;

    private record KnownPolicy(TopicPolicy policy, long readAtNanos) {}

    KafkaLog(Tenancy tenancy, String topicName, TopicOptions options, Clients clients) {
        this.tenancy = tenancy;
        this.options = options;
        this.clients = clients;
        this.topic = new Topic(clients, topicName);
        this.checks = new TopicChecks(topic, new LogErrors(tenancy));
        this.readings = new BoardReadings(clients);
        this.rangeFetch = new RangeFetch(topic, checks);
        this.tailFetch = new TailFetch(topic, checks);
        this.timeSearch = new TimeSearch(topic);
        this.schemas = new WriterSchemas(clients.settings(), clients.registry(), topicName);
    }

    @Override
    public LaneVector join(long schemaId, int lanes) {
        return join(schemaId, lanes, false, () -> false);
    }

    @Override
    public LaneVector rejoin(long schemaId, int lanes) {
        return join(schemaId, lanes, true, () -> false);
    }

    @Override
    public LaneVector join(long schemaId, int lanes, boolean hasPublished, BooleanSupplier mayShare) {
        TopicDescription description = checks.requireSameTopic();
        TopicPolicy.of(topic);
        LogBoards boards = boardsOf(description);
        return orTopicStarts(
                description,
                !options.trims() && boards.joinShared(schemaId, mayShare)
                        ? LaneVector.zeros(lanes)
                        : boards.holds().takeOwn(tenancy.table(), schemaId, lanes, hasPublished));
    }

    @Override
    public Holds holds() {
        return holds(checks.requireSameTopic());
    }

    @Override
    public CopyProofs proofs() {
        return proofs(checks.requireSameTopic());
    }

    @Override
    public boolean permitTrimming(Predicate<List<Holder>> areAll) {
        return boardsOf(checks.requireSameTopic()).holds().forTrimming().permitTrimming(areAll);
    }

    @Override
    public LaneVector heldFrom(int lanes, long takenBy) {
        return boardsOf(checks.requireSameTopic())
                .holds()
                .ifMade()
                .map(holds -> holds.heldFrom(tenancy.table(), lanes, takenBy))
                .orElseGet(() -> floor(lanes));
    }

    @Override
    public LaneVector floor(int lanes) {
        TopicDescription description = checks.requireSameTopic();
        return orTopicStarts(
                description,
                boardsOf(description).areOwn() ? holds(description).floors().floor(lanes) : LaneVector.zeros(lanes));
    }

    @Override
    public LaneVector firstPositions(int lanes) {
        return topic.starts(topic.describe(), lanes);
    }

    /** Kafka's own retention heeds no hold. */
    private LaneVector orTopicStarts(TopicDescription description, LaneVector floor) {
        int lanes = floor.size();
        LaneVector starts = topic.starts(description, lanes);
        return LaneVector.of(IntStream.range(0, lanes)
                .mapToLong(lane -> Math.max(floor.get(lane), starts.get(lane)))
                .toArray());
    }

    @Override
    public long append(int lane, List<byte[]> records) {
        return records.isEmpty()
                ? topic.offset(lane, OffsetSpec.latest())
                : clients.send(records.stream()
                        .map(value -> new ProducerRecord<byte[], byte[]>(topic.name(), lane, null, value))
                        .toList());
    }

    @Override
    public LogWriter open(UUID writer) {
        return new TopicWriter(topic, writer);
    }

    @Override
    public LaneVector fence(UUID writer, int lanes) {
        TopicWriter.fence(clients, writer);
        // The writer's committed records may lie behind another producer's open transaction, above the stable offsets.
        return topic.highWatermarks(lanes);
    }

    @Override
    public int writableLanes(int lanes) {
        return Math.min(lanes, checks.requireSameTopic().partitions().size());
    }

    @Override
    public Board noticeBoard() {
        return boardsOf(checks.requireSameTopic()).noticeBoard();
    }

    @Override
    public Board board() {
        return boardsOf(checks.requireSameTopic()).board();
    }

    @Override
    public LaneVector ends(int lanes) {
        return Topic.padded(topic.ends(topic.partitions()), lanes);
    }

    @Override
    public LaneVector written(int lanes) {
        return Topic.padded(topic.highWatermarks(topic.partitions()), lanes);
    }

    @Override
    public LogEnds check(LaneBounds published) {
        return checks.check(published, true);
    }

    @Override
    public LogEnds checkGrownLanes(LaneBounds published) {
        return checks.check(published, false);
    }

    @Override
    public LaneVector endsOfAll(LaneBounds published) {
        return Topic.padded(topic.ends(checks.requireSameTopic().partitions().size()), published.count());
    }

    @Override
    public Optional<String> retentionRisk() {
        return readPolicy().retentionRisk(options);
    }

    @Override
    public boolean hasSchemas() {
        return schemas.mayExist();
    }

    @Override
    public boolean isWrittenWithSchemas() {
        try {
            return schemas.mayExist() && TopicSampler.namesSchemas(topic);
        } catch (StoreException e) {
            OutOfReachException.rethrowFrom(e);
            // The records were trimmed meanwhile, or the topic is gone, which its writer will report.
            return false;
        }
    }

    /** Transactions take offsets for their markers, and for what they abort. */
    @Override
    public boolean skipsPositions() {
        return true;
    }

    @Override
    public long wholeFrom(int lane) {
        if (options.ignoresGaps()) {
            return Long.MAX_VALUE;
        }
        return lane < topic.partitions() ? topic.offset(lane, OffsetSpec.earliest()) : 0;
    }

    @Override
    public BatchReader batches(LaneRange range, Projection columns) {
        RangeRecords records = new RangeRecords(
                range, rangeFetch, rest -> new CheckedCursor(topic, checks, rest, options.ignoresGaps()));
        return columns.rowsOf(BatchReader.of(
                columns.decoded().types(),
                range.length(),
                new RecordReader(
                        records::next, new RecordDecoder(columns.decoded(), schemas), done -> records.close())));
    }

    @Override
    public Function<LaneRange, BatchReader> prefetch(List<LaneRange> ranges, Projection columns) {
        return readerOf(rangeFetch.fetch(ranges), columns, range -> batches(range, columns));
    }

    @Override
    public LogTail tail(LaneBounds published, List<Integer> lanes, long mostBytes) {
        TailFetch.Tail tail = tailFetch.fetch(published, lanes, mostBytes).orElse(null);
        if (tail == null) {
            return LogTail.of(this, published, lanes);
        }
        List<LaneRange> others = tail.unsettled().isEmpty()
                ? List.of()
                : LogTail.of(this, published, tail.unsettled()).grown();
        return new LogTail(
                tail.identity(),
                Stream.concat(tail.grown().keySet().stream(), others.stream())
                        .sorted(Comparator.comparingInt(LaneRange::lane))
                        .toList(),
                tail.left(),
                columns -> readerOf(tail.grown(), columns, prefetch(others, columns)));
    }

    @Override
    public Optional<LogTail> tailOf(LogWatch.Finding finding, LaneBounds published) {
        if (!(finding instanceof Look look
                && look.watch.hosts.equals(clients.hosts())
                && look.watch.topic.equals(topic.name()))) {
            return Optional.empty();
        }
        return LookTail.of(look, published)
                .map(grown -> new LogTail(
                        look.topic.identity(),
                        List.copyOf(grown.keySet()),
                        0,
                        columns -> readerOf(grown, columns, range -> batches(range, columns))));
    }

    @Override
    public LogTail tailInStep(LaneBounds published, List<Integer> lanes, long mostBytes) {
        LogTail tail = tail(published, lanes, mostBytes);
        if (tail.left() == 0 || lanes.size() == 1) {
            return tail;
        }
        List<LaneRange> backlog = LogTail.of(this, published, lanes).grown();
        List<LaneRange> ranges =
                new BacklogCut(checks, this::positionsAt).upToOneTime(backlog, BacklogCut.positions(tail.grown()));
        // This comes after the new marks, so that they cannot be of a log that was put back.
        checkGrownLanes(published);
        return new LogTail(
                tail.identity(),
                ranges,
                BacklogCut.positions(backlog) - BacklogCut.positions(ranges),
                columns -> prefetch(ranges, columns));
    }

    /** Reads any part of a fetched range from the heap. */
    private Function<LaneRange, BatchReader> readerOf(
            Map<LaneRange, FetchedLane> fetched, Projection columns, Function<LaneRange, BatchReader> otherwise) {
        Map<Integer, LaneRange> byLane =
                fetched.keySet().stream().collect(Collectors.toMap(LaneRange::lane, range -> range));
        // A decoder learns its schemas, which would be dear for each of hundreds of short ranges.
        Queue<RecordDecoder> idle = new ConcurrentLinkedQueue<>();
        return range -> {
            LaneRange whole = byLane.get(range.lane());
            FetchedLane lane = whole == null || whole.revision() != range.revision() ? null : fetched.get(whole);
            if (lane == null || !lane.covers(range)) {
                return otherwise.apply(range);
            }
            RecordDecoder decoder =
                    Objects.requireNonNullElseGet(idle.poll(), () -> new RecordDecoder(columns.decoded(), schemas));
            return columns.rowsOf(BatchReader.of(
                    columns.decoded().types(),
                    range.length(),
                    new RecordReader(lane.records(range)::next, decoder, idle::add)));
        };
    }

    @Override
    public Optional<Duration> longestStay() {
        return recentPolicy().longestStay(options);
    }

    @Override
    public long positionAt(LaneRange range, Instant time) {
        return positionsAt(List.of(range), time)[0];
    }

    @Override
    public long[] positionsAt(List<LaneRange> ranges, Instant wanted) {
        Instant time = longestStay()
                .map(stay -> Instant.now().minus(stay))
                .filter(wanted::isBefore)
                .orElse(wanted);
        return timeSearch.positionsAt(ranges, time);
    }

    @Override
    public long collect(Retention retention, LaneBounds published) {
        LaneVector start = tenancy.lowest(retention, Retention.Store::start);
        if (start.size() == 0) {
            return 0;
        }
        TopicDescription description = checks.requireSameTopic();
        LogBoards boards = boardsOf(description);
        Optional<Holds> made = boards.holds().ifMade();
        if (made.isEmpty() && start.equals(tenancy.attachedAt(retention))) {
            // The table may not have joined the log yet, and it has nothing to let go of.
            return 0;
        }
        Holds holds = made.orElseGet(boards.holds()::present);
        boolean areOwn = made.isEmpty() || boards.areOwn();
        // Shared boards have no permit that could outlive a lost hold.
        if (areOwn && published.revision().size() > 0) {
            holds.keepAllIfForgotten(tenancy.table(), retention.version());
        }
        holds.move(tenancy.table(), retention.version(), start, published);
        if (!options.trims() || !areOwn || boards.frailty(description).isPresent()) {
            return 0;
        }
        int partitions = description.partitions().size();
        LaneVector limit = trimLimit(description, retention).below();
        long bytes = topic.starts(partitions).hasReached(limit)
                ? 0
                : new TopicTrim(topic, checks)
                        .below(boards.holds().forTrimming().trimmable(limit));
        holds.floors().removeFloorsReachedBy(topic.starts(partitions));
        return bytes;
    }

    @Override
    public void keepAfterRestore(long restoredAt, LaneBounds shown) {
        TopicDescription description = checks.requireSameTopic();
        // Committed records may lie behind an open transaction, above the stable offsets.
        holds(description)
                .keepMarks()
                .keepAfterRestore(
                        tenancy.table(),
                        restoredAt,
                        shown,
                        () -> topic.highWatermarks(description.partitions().size()));
    }

    @Override
    public void keepHoldsFromBefore(long restoredAt) {
        try {
            holds(topic.describe()).keepMarks().keepHoldsFromBefore(tenancy.table(), restoredAt);
        } catch (MissingDataException deleted) {
            // There are no holds then that a collector could end.
        }
    }

    @Override
    public LaneVector checkedForCopies(long attachedIn, LaneBounds shown, LaneVector known) {
        return proofs(checks.requireSameTopic()).checked(attachedIn, shown, known);
    }

    @Override
    public Optional<LaneVector> heldFrom(int count) {
        return proofs(checks.requireSameTopic()).heldFrom(count);
    }

    @Override
    public void forgetCheckedForCopies(long droppedIn) {
        try {
            proofs(topic.describe()).forget(droppedIn);
        } catch (MissingDataException deleted) {
            // The note has gone with its topic.
        }
    }

    @Override
    public void noteCheckedForCopies(LaneBounds shown) {
        proofs(checks.requireSameTopic()).note(shown);
    }

    @Override
    public void keepUncopied(long version, LaneVector from) {
        holds(checks.requireSameTopic()).keepMarks().keepUncopied(tenancy.table(), version, from);
    }

    @Override
    public List<String> kept() {
        try {
            return holds(topic.describe()).keepMarks().kept(tenancy.table());
        } catch (MissingDataException deleted) {
            // Without the topic there are no records, and without its board no marks.
            return List.of();
        }
    }

    @Override
    public LaneVector keptFrom(int lanes, boolean ofRestoresToo) {
        return holds(topic.describe()).keepMarks().keptFrom(tenancy.table(), lanes, ofRestoresToo);
    }

    @Override
    public void discardKept(long version) {
        holds(topic.describe()).keepMarks().discardKept(tenancy.table(), version);
    }

    @Override
    public List<String> withheld(Retention retention) {
        if (!options.trims()) {
            return List.of();
        }
        TopicDescription description = checks.requireSameTopic();
        LogBoards boards = boardsOf(description);
        if (boards.holds().ifMade().isEmpty()) {
            return List.of();
        }
        return (boards.areOwn() ? boards.frailty(description) : Optional.<String>empty())
                .map(List::of)
                .orElseGet(() -> trimLimit(description, retention).withheld());
    }

    @Override
    public long vacate(Retention.Departed source) {
        try {
            holds(topic.describe()).release(tenancy.table(), source.version() - 1);
        } catch (MissingDataException deleted) {
            // A topic that is gone has no records to hold.
        }
        return 0;
    }

    @Override
    public void close() {
        clients.close();
    }

    private Holds holds(TopicDescription description) {
        return boardsOf(description).holds().present();
    }

    private CopyProofs proofs(TopicDescription description) {
        return new CopyProofs(holds(description), tenancy, this::check);
    }

    private LogBoards boardsOf(TopicDescription description) {
        return boardsByTopicId.computeIfAbsent(
                description.topicId(), id -> new LogBoards(tenancy, topic, description, readings));
    }

    private TopicPolicy recentPolicy() {
        KnownPolicy known = knownPolicy;
        return known != null && System.nanoTime() - known.readAtNanos < POLICY_KEPT_FOR.toNanos()
                ? known.policy
                : readPolicy();
    }

    /** It refuses no setting, since rows must still be rescued from a topic that would lose them. */
    private TopicPolicy readPolicy() {
        TopicPolicy policy = new TopicPolicy(topic, topic.config());
        knownPolicy = new KnownPolicy(policy, System.nanoTime());
        return policy;
    }

    private TrimLimit trimLimit(TopicDescription description, Retention retention) {
        return TrimLimit.of(
                tenancy, retention, topic.starts(description.partitions().size()), holds(description), this::check);
    }
}
