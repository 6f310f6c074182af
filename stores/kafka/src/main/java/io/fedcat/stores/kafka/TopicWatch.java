package io.fedcat.stores.kafka;

import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.LogWatch;
import io.fedcat.stores.location.Address;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a {@link Watcher} knows of one table's topic: when to look at it, what a {@link Look} means, and what its publisher has yet to hear. */
final class TopicWatch implements LogWatch {
    /** A leader that only moves is found again sooner, and is no news. */
    private static final long TROUBLE_AFTER = Duration.ofSeconds(1).toNanos();

    private static final long TROUBLE_EVERY = Duration.ofSeconds(5).toNanos();

    /** A finding that its publisher has not got to by then is replaced. A pool that is behind must not have to check each log for itself. */
    private static final long FINDING_RENEWED_AFTER = Duration.ofMillis(500).toNanos();

    /** One that is not replaced by then only fills the heap. */
    private static final long FINDING_KEPT_FOR = Duration.ofSeconds(2).toNanos();

    /** A look waits so long for a round of the publisher, which is about to change what it compares with. */
    private static final long ROUND_AWAITED_FOR = Duration.ofSeconds(1).toNanos();

    /** After so long without a look, a publisher that asks is told to see for itself. */
    private static final long TRUSTED_FOR = Duration.ofSeconds(5).toNanos();

    private static final long BUSY_FOR = Duration.ofSeconds(1).toNanos();
    private static final long LIVE_FOR = Duration.ofMinutes(15).toNanos();

    enum Heat {
        BUSY,
        LIVE,
        IDLE
    }

    final String hosts;
    final String topic;

    private final boolean acceptsRetention;
    private final Listener listener;
    private final Consumer<TopicWatch> onClose;

    /** Spreads the topics over the ticks. */
    private final int phase = ThreadLocalRandom.current().nextInt(1 << 20);

    private LaneBounds published;
    private @Nullable Whereabouts whereabouts;
    private @Nullable LaneVector ends;
    private TopicPolicy.@Nullable Watched settings;

    /** By lane, one more than the leader epoch under which its mark was last found or reported. */
    private int @Nullable [] checkedEpochs;

    private boolean hidesRecords;
    private Finding finding = Finding.NOTHING;

    private boolean wantsRecords;
    private boolean isPublishing;
    private boolean isAsking;
    private boolean isSweepOwed;
    private boolean isTroubled;
    private boolean isClosed;
    private int failures;
    private long dueTick;
    private long shapeDueAt;
    private long settingsDueAt;
    private long searchDueAt;
    private long seenAt;
    private long foundAt;
    private long takenAt;
    private long grewAt;
    private long troubleDueAt;

    TopicWatch(Address address, LaneBounds published, Listener listener, Consumer<TopicWatch> onClose) {
        this.hosts = address.hosts().intern();
        this.topic = address.name();
        this.acceptsRetention = TopicOptions.of(address).acceptsRetention();
        this.published = published;
        this.listener = listener;
        this.onClose = onClose;
        long now = System.nanoTime();
        boolean hasRecordsToMove = !published.end().equals(published.start());
        this.grewAt = now - (hasRecordsToMove ? BUSY_FOR : LIVE_FOR);
        this.seenAt = now - TRUSTED_FOR;
        this.searchDueAt = now;
    }

    @Override
    public synchronized void published(LaneBounds bounds, long version) {
        published = bounds;
        // A salvage may leave a lane without a mark, which only a check gives it.
        if (IntStream.range(0, bounds.count())
                .anyMatch(lane -> bounds.end().get(lane) > 0 && bounds.revisionOf(lane) == 0)) {
            finding = Finding.UNKNOWN;
        }
    }

    @Override
    public synchronized Optional<LaneVector> ends() {
        return Optional.ofNullable(ends);
    }

    @Override
    public synchronized Finding beginRound(boolean wantsRecords) {
        takenAt = System.nanoTime();
        Finding found = isClosed || isTroubled || takenAt - seenAt >= TRUSTED_FOR ? Finding.UNKNOWN : finding;
        finding = Finding.NOTHING;
        this.wantsRecords = wantsRecords;
        isPublishing = true;
        return found;
    }

    @Override
    public synchronized void endRound() {
        isPublishing = false;
    }

    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
            finding = Finding.UNKNOWN;
        }
        onClose.accept(this);
    }

    /** Does what is due in this tick, by passing itself or a look on. */
    synchronized Heat tick(Watcher.Tick tick) {
        long now = tick.now();
        if (finding instanceof Look && now - foundAt > FINDING_KEPT_FOR) {
            finding = Finding.UNKNOWN;
        }
        Heat heat = now - grewAt < BUSY_FOR ? Heat.BUSY : now - grewAt < LIVE_FOR ? Heat.LIVE : Heat.IDLE;
        Whereabouts known = whereabouts;
        // A slow broker's looks may be under way at every sweep.
        isSweepOwed |= tick.sweeps() && now - shapeDueAt >= 0;
        if (isAsking) {
            return heat;
        }
        if (known == null) {
            isAsking = now - searchDueAt >= 0;
            if (isAsking) {
                tick.search().accept(this);
            }
            return heat;
        }
        Look.Depth depth =
                !isSweepOwed ? Look.Depth.ENDS : now - settingsDueAt < 0 ? Look.Depth.SHAPE : Look.Depth.SETTINGS;
        boolean waitsForRound = isPublishing && now - takenAt < ROUND_AWAITED_FOR;
        if (depth != Look.Depth.ENDS || (tick.number() >= dueTick && !waitsForRound)) {
            plan(tick, heat, depth);
            isAsking = true;
            tick.look()
                    .accept(new Look(
                            this, known, published, depth, wantsRecords && !isPublishing && hasRoomForFinding(now)));
        }
        return heat;
    }

    private void plan(Watcher.Tick tick, Heat heat, Look.Depth depth) {
        int apart = tick.pace().ticksApart(heat);
        dueTick = tick.number() + apart - (tick.number() + phase) % apart;
        if (depth != Look.Depth.ENDS) {
            isSweepOwed = false;
            shapeDueAt = tick.now() + within(tick.pace().shapeEvery());
        }
        if (depth == Look.Depth.SETTINGS) {
            settingsDueAt = tick.now() + within(tick.pace().settingsEvery());
        }
    }

    private static long within(Duration period) {
        return period.toNanos() - ThreadLocalRandom.current().nextLong(period.toNanos() / 2);
    }

    /** Ends a search. */
    void locate(@Nullable Whereabouts found, WatchPace pace) {
        News news = null;
        synchronized (this) {
            long now = System.nanoTime();
            isAsking = false;
            whereabouts = found;
            if (found == null) {
                news = lose(now);
            } else if (settings == null) {
                shapeDueAt = now
                        + ThreadLocalRandom.current().nextLong(pace.shapeEvery().toNanos());
                settingsDueAt = now;
                isSweepOwed = false;
            }
        }
        tell(news);
    }

    /** For a search that has long had no answer. */
    void noteSilence(long now) {
        News news = null;
        synchronized (this) {
            if (whereabouts == null) {
                news = trouble(now, 0);
            }
        }
        tell(news);
    }

    /** Whether a lane's marked batch should be fetched although no record follows it. */
    synchronized boolean doubts(Look look, int lane) {
        return look.hasNewLeader(lane)
                && (checkedEpochs == null
                        || lane >= checkedEpochs.length
                        || checkedEpochs[lane] != look.lane(lane).epoch + 1);
    }

    void finish(Look look) {
        tell(judge(look, System.nanoTime()));
    }

    private synchronized @Nullable News judge(Look look, long now) {
        isAsking = false;
        if (look.hasFailed()) {
            return lose(now);
        }
        failures = 0;
        // A limit may have been set before the watch began, and an idle table's mover never looks.
        boolean hasOtherSettings = look.settings != null
                && (settings == null
                        ? look.settings.isLimited() && !acceptsRetention
                        : !look.settings.equals(settings));
        if (look.settings != null && !look.settings.equals(settings)) {
            settings = look.settings;
        }
        if (look.showsLoss() || (settings != null && settings.isRefused())) {
            // Only a look as deep can show that it is over. Bounds that were merely old pass the next.
            shapeDueAt = now;
            settingsDueAt = look.settings == null ? settingsDueAt : Math.min(settingsDueAt, now + TROUBLE_EVERY);
            return trouble(now, TROUBLE_AFTER);
        }
        if (isTroubled && look.depth == Look.Depth.ENDS && now - shapeDueAt >= 0) {
            return null;
        }
        boolean wasTroubled = isTroubled && ends == null;
        isTroubled = false;
        boolean mayHaveChanged = hasUnconfirmedLeader(look) || hasOtherSettings || wasTroubled;
        LaneVector found = look.ends();
        boolean isHeldUp = isHeldUpByTransaction(look, found);
        ends = found.size() == published.count() && published.end().hasReached(found) ? published.end() : found;
        seenAt = now;
        if (mayHaveChanged) {
            finding = Finding.UNKNOWN;
            return News.CHANGED;
        }
        return found.equals(published.end()) ? (isHeldUp ? News.CHANGED : null) : offer(look, now);
    }

    /** A look that a round has overtaken is dropped, and made again in the next tick. */
    private @Nullable News offer(Look look, long now) {
        grewAt = now;
        boolean lacksRecords = wantsRecords && !look.fetchesNews && finding == Finding.NOTHING && !isPublishing;
        if (!look.published.end().equals(published.end())
                || lacksRecords
                || (isPublishing && now - takenAt < ROUND_AWAITED_FOR)) {
            dueTick = 0;
            return null;
        }
        if (finding == Finding.NOTHING || (look.fetchesNews && hasRoomForFinding(now))) {
            finding = look;
            foundAt = now;
        }
        return News.GROWN;
    }

    private boolean hasRoomForFinding(long now) {
        return finding == Finding.NOTHING || (finding instanceof Look && now - foundAt > FINDING_RENEWED_AFTER);
    }

    private boolean hasUnconfirmedLeader(Look look) {
        boolean isUnconfirmed = false;
        for (int lane = 0; lane < look.topic.partitions(); lane++) {
            // A lane that has grown is checked by its publish.
            if (!look.hasGrown(lane) && doubts(look, lane)) {
                isUnconfirmed |= !look.continuesWhatWasPublished(lane);
                if (checkedEpochs == null || checkedEpochs.length != look.topic.partitions()) {
                    checkedEpochs = new int[look.topic.partitions()];
                }
                checkedEpochs[lane] = look.lane(lane).epoch + 1;
            }
        }
        return isUnconfirmed;
    }

    /** Most transactions are over before the next look that could show them. */
    private boolean isHeldUpByTransaction(Look look, LaneVector found) {
        boolean hidBefore = hidesRecords && Objects.equals(ends, found);
        hidesRecords = look.depth == Look.Depth.ENDS ? hidBefore : look.showsHiddenRecords();
        return look.depth != Look.Depth.ENDS && hidBefore && hidesRecords;
    }

    private @Nullable News lose(long now) {
        whereabouts = null;
        searchDueAt = now + Math.min(TROUBLE_EVERY, Watcher.TICK.toNanos() << Math.min(failures, 6)) / 2;
        failures++;
        return trouble(now, TROUBLE_AFTER);
    }

    private @Nullable News trouble(long now, long toldAfter) {
        if (!isTroubled) {
            isTroubled = true;
            troubleDueAt = now + toldAfter;
        }
        if (now - troubleDueAt < 0) {
            return null;
        }
        troubleDueAt = now + TROUBLE_EVERY;
        ends = null;
        finding = Finding.UNKNOWN;
        return News.CHANGED;
    }

    private void tell(@Nullable News news) {
        if (news != null) {
            listener.on(news);
        }
    }
}
