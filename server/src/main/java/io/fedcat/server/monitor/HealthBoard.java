package io.fedcat.server.monitor;

import io.fedcat.catalog.Catalog;
import io.fedcat.model.access.Identity;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.report.Concern;
import io.fedcat.model.report.HealthList;
import io.fedcat.model.report.PoolReport;
import io.fedcat.model.report.SourceHealth;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.report.TableList;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the pools' latest reports in memory, and tells each table's health from them. It is safe for any number of threads. */
public final class HealthBoard {
    /** Several of a pool's reports must go missing before its tables count as unmonitored. */
    private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** What the problems of all tables may take together. Each table gets an equal part, so no tenant can take another's. */
    private static final long PROBLEM_CHARACTERS = Runtime.getRuntime().maxMemory() / 128;

    private static final long LEAST_CHARACTERS = 80;

    /** A pool of many tables repeats itself seldom. So what it has said of one stands for this long, while it reports on any. */
    private static final long STANDING_NANOS = 3 * PoolReport.REPEATED_WITHIN.toNanos();

    private record Sender(String pool, String principal) {}

    /** One run of a pool's reports, without a long silence. */
    private static final class Voice {
        final Sender sender;
        volatile long heardAtNanos;

        Voice(Sender sender, long nowNanos) {
            this.sender = sender;
            this.heardAtNanos = nowNanos;
        }

        boolean isHeard(long nowNanos) {
            return nowNanos - heardAtNanos < REPORT_LIFETIME_NANOS;
        }
    }

    private record Received(Voice voice, PoolReport.Entry report, long atNanos) {
        boolean isFresh(long nowNanos) {
            return voice.isHeard(nowNanos) && nowNanos - atNanos < STANDING_NANOS;
        }
    }

    private final HandOffLags lags;

    /** By the table's id, since a name can come back. */
    private final Map<Long, Received> reports = new ConcurrentHashMap<>();

    private final Map<Sender, Voice> voices = new ConcurrentHashMap<>();
    private final LongSupplier nanoTime;

    private volatile HealthSummary summary = new HealthSummary();

    HealthBoard(HandOffLags lags) {
        this(lags, System::nanoTime);
    }

    HealthBoard(HandOffLags lags, LongSupplier nanoTime) {
        this.lags = lags;
        this.nanoTime = nanoTime;
    }

    /** Keeps what a report says of the tables that its pool holds. The rest is out of date or forged, and is ignored. */
    public void accept(Catalog catalog, Identity sender, PoolReport report) {
        long mostCharacters = Math.max(LEAST_CHARACTERS, PROBLEM_CHARACTERS / Math.max(1, catalog.tableCount()));
        long now = nanoTime.getAsLong();
        for (PoolReport.Entry entry : report.tables()) {
            Table table = catalog.find(entry.table());
            if (table != null && isHeldBy(catalog.poolClaimOn(table), report.pool(), sender.principal())) {
                // Reports that were lost during a silence may have said otherwise, so the earlier ones stay void.
                Voice voice = voices.compute(
                        new Sender(report.pool(), sender.principal()),
                        (who, last) -> last != null && last.isHeard(now) ? last : new Voice(who, now));
                voice.heardAtNanos = now;
                reports.put(table.id(), new Received(voice, shortened(entry, table, mostCharacters), now));
            }
        }
    }

    /** A pool's name is no secret, so the principal must match too. Without security, there is none to compare. */
    private static boolean isHeldBy(@Nullable Claim claim, String pool, String principal) {
        return claim != null
                && claim.holder().equals(pool)
                && (principal.isEmpty() || principal.equals(Objects.requireNonNullElse(claim.principal(), principal)));
    }

    /** A report can be ten times the size of its table, and reports are in no budget of the catalog. */
    static PoolReport.Entry shortened(PoolReport.Entry entry, Table table, long mostCharacters) {
        List<String> texts = new ArrayList<>();
        long left = mostCharacters;
        for (String text : Stream.concat(
                        entry.problems().stream(), entry.concerns().stream().map(Concern::text))
                .toList()) {
            if (left > 0) {
                int characters = (int) Math.min(left, text.codePointCount(0, text.length()));
                texts.add(text.substring(0, text.offsetByCodePoints(0, characters)));
                left -= characters;
            }
        }
        List<String> problems =
                texts.subList(0, Math.min(texts.size(), entry.problems().size()));
        List<Concern> concerns = IntStream.range(0, texts.size() - problems.size())
                .mapToObj(i -> new Concern(entry.concerns().get(i).status(), texts.get(problems.size() + i)))
                .toList();
        List<SourceHealth> sources = entry.sources().stream()
                .filter(source -> table.find(source.name()).isPresent())
                .limit(table.sources().size())
                .toList();
        return new PoolReport.Entry(table.name(), sources, problems, concerns);
    }

    /** The health of a page of tables that this catalog has listed. */
    public HealthList of(Catalog catalog, TableList page) {
        return new HealthList(
                judge(catalog, page.tables().stream().map(TableList.Entry::name))
                        .toList(),
                page.more());
    }

    /** The tables that were in trouble at the last look and still are, the worst first. */
    public HealthList troubled(Catalog catalog, Predicate<TableName> wanted, int limit) {
        Stream<TableName> suspects = Stream.of(TableHealth.Status.values())
                .flatMap(summary::troubled)
                .filter(wanted);
        List<TableHealth> found = judge(catalog, suspects)
                .filter(table -> table.status().isTrouble())
                .limit(limit + 1L)
                .toList();
        return new HealthList(found.subList(0, Math.min(limit, found.size())), found.size() > limit);
    }

    /** As of the last look, so that asking costs the same however many tables there are. */
    public HealthSummary summary() {
        return summary;
    }

    void look(Catalog catalog, Pace pace) {
        long now = nanoTime.getAsLong();
        reports.values().removeIf(received -> !received.isFresh(now));
        voices.values().removeIf(voice -> !voice.isHeard(now));
        HealthSummary next = new HealthSummary();
        catalog.forEachTableChangedAfter(0, table -> {
            pace.step();
            next.add(judge(catalog, table));
        });
        next.finish();
        summary = next;
    }

    TableHealth judge(Catalog catalog, Table table) {
        Claim claim = catalog.poolClaimOn(table);
        Received received = reports.get(table.id());
        PoolReport.Entry report = received != null
                        && received.isFresh(nanoTime.getAsLong())
                        && isHeldBy(claim, received.voice.sender.pool, received.voice.sender.principal)
                ? received.report
                : null;
        return HealthRules.judge(
                catalog,
                table,
                claim == null ? null : claim.holder(),
                report,
                source -> lags.longestMs(
                        table.id(), source.name(), catalog.clock().clockMs()));
    }

    private Stream<TableHealth> judge(Catalog catalog, Stream<TableName> names) {
        return names.flatMap(name -> Stream.ofNullable(catalog.find(name))).map(table -> judge(catalog, table));
    }
}
