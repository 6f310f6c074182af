package io.fedcat.harness.queries.tidewater;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.queries.Amount;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.Testbed;
import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.harness.queries.rig.Fronts;
import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.harness.queries.rig.Logbook.Window;
import io.fedcat.harness.queries.rig.Meter;
import io.fedcat.harness.queries.rig.S3Requests;
import io.fedcat.harness.queries.rig.SlowS3;
import io.fedcat.harness.queries.rig.Sql;
import io.fedcat.local.Patience;
import io.fedcat.local.net.Port;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Table;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Trimming;
import io.fedcat.workers.turn.TableClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One run: the load and its measurement, a check of the files that are left, and then the yardsticks on an idle machine. */
final class Run {
    private static final Duration STRAGGLERS = Duration.ofMinutes(3);
    private static final Duration HEAD_START = Duration.ofSeconds(3);
    private static final long YARDSTICK_MS = 8_000;
    private static final double SHARE_UNDER_LOAD = 0.6;
    private static final double SHARE_AT_REST = 0.8;

    private final TidewaterBenchmark plan;
    private final Testbed testbed;
    private final Logbook logbook = new Logbook();
    private final Scorecard scorecard;
    private final Deployment deployment;
    private final FedcatClient catalog;
    private final WorkerContext context;
    private final Timetable timetable;
    private final Ledger ledger;
    private final Cuts cuts;
    private final Feed feed;
    private final RowStoreLoad rowStore;
    private final StatementLoad statements;
    private final Analysts analysts;
    private final FrontLoad front;
    private final StockEngine engine;
    private final Trims trims;
    private final HistoryTrials trials;
    private final Optional<PaddedFiles> padded;
    private final Meter meter;
    private final Window measured;

    Run(TidewaterBenchmark plan, Testbed testbed, History history) throws IOException {
        this.plan = plan;
        this.testbed = testbed;
        scorecard = new Scorecard(logbook);
        deployment = new Deployment(testbed, testbed.eventLoop(), plan.deployment, plan.traffic, history.files() > 0);
        catalog = FedcatClient.connect(deployment.catalogUrls);
        testbed.onClose(catalog::close);
        Stores stores = new Stores(StoreSettings.read(deployment.storeSettings));
        testbed.onClose(stores::close);
        context = WorkerContext.of(catalog, stores, Deployment.TABLE, "bench-queries");
        Trimming.permit(context, Deployment.LOG, holders -> true);
        cuts = new Cuts(catalog, plan.traffic);
        padded = history.files() == 0 ? Optional.empty() : Optional.of(write(history));

        long startedNanos = System.nanoTime();
        deployment.start(plan.deployment);
        Sql sql = new Sql(deployment.sqlUrls(), plan::patience);
        testbed.onClose(sql::close);
        trials = new HistoryTrials(history, sql, fronts(), deployment.bucket, logbook, plan.patience());
        if (history.files() > 0) {
            testbed.say("waiting for the first answers");
            scorecard.addAll(trials.beforeTheLoad(startedNanos));
        }

        timetable = new Timetable(plan.traffic, Instant.now().plus(HEAD_START).truncatedTo(ChronoUnit.MILLIS));
        ledger = new Ledger(plan.traffic, timetable, history);
        measured = new Window(plan.warmUpSeconds * 1000L, (plan.warmUpSeconds + plan.seconds) * 1000L);
        feed = new Feed(ledger, logbook);
        testbed.onClose(feed::close);
        rowStore = new RowStoreLoad(ledger, logbook, cuts, plan.traffic, plan.deployment.stayInRowStore());
        statements = new StatementLoad(deployment.sqlUrls().get(0), ledger, logbook, cuts);
        testbed.onClose(statements::close);
        analysts = new Analysts(sql, ledger, logbook, cuts, rowStore, statements);
        front = new FrontLoad(fronts(), deployment.bucket, ledger, logbook, cuts, statements, plan.frontPlans);
        testbed.onClose(front::close);
        engine = new StockEngine(
                deployment.frontPorts.get(0).number(),
                settingsOfAnEngine(),
                ledger,
                logbook,
                cuts,
                statements,
                plan.patience(),
                plan.frontPlans);
        testbed.onClose(engine::close);
        trims = new Trims(deployment.kafka.address(), new TableClient(context), timetable, logbook);
        testbed.onClose(trims::close);
        meter = new Meter(deployment::processes);
    }

    Report play() throws IOException, InterruptedException, SQLException {
        offerTheLoad();
        testbed.say("checking the table's files");
        feed.flush();
        Patience.until(Patience.LONG, () -> published() >= feed.acknowledged());
        long shown = published();
        logbook.checked(
                "the last cut",
                Optional.of("expected all %s acknowledged events; found %s".formatted(feed.acknowledged(), shown))
                        .filter(any -> shown != feed.acknowledged()));
        Question.Shown all = new Question.Shown(
                cuts.endsOf(cuts.fresh()),
                rowStore.correctionsSaved(),
                rowStore.correctionsBegun(),
                statements.upTo(cuts.fresh().changedAt()),
                0);
        Optional<Path> files = download();
        if (padded.isPresent() && shown == feed.acknowledged()) {
            scorecard.addAll(trials.afterTheLoad(ledger.history().liveRows()
                    + ledger.below(all.ends()).plus(all.amendments().effect()).rows()));
        }
        if (files.isPresent()) {
            useFiles(files.get(), all);
        } else {
            scorecard.addQueries(measured, new Window(0, 0));
        }
        return scorecard.report(
                plan.describe(deployment.s3Name()) + ledger.history().describe(), measured, feed.wentAstray());
    }

    private PaddedFiles write(History history) throws IOException {
        testbed.say("writing %s files of history".formatted(history.files()));
        PaddedFiles files = new PaddedFiles(
                testbed.eventLoop(),
                deployment.bucket,
                deployment.s3.location(),
                testbed.dir().resolve("history"));
        testbed.onClose(files::close);
        SlowS3 proxy = deployment.slowS3.orElseThrow();
        proxy.standIn(files::answer);
        testbed.onClose(() -> proxy.standIn(request -> false));
        HistoryWriter writer =
                new HistoryWriter(history, deployment.bucket, deployment.s3.location(), files, context, cuts.fresh());
        if (history.own() > 0) {
            writer.writeOwnFiles(catalog);
        }
        if (history.attached() > 0) {
            String metadata = writer.writeOwnersTable(Event.columns(plan.traffic.extraColumns));
            testbed.say("attaching them, without S3's delays");
            S3Requests before = proxy.requests();
            deployment.product.run("table", "attach-iceberg", Deployment.TABLE.toString(), metadata, "--no-checksums");
            scorecard.addAll(List.of(new Amount(
                    "Attaching took",
                    proxy.requests().minus(before).all() / (double) history.attached(),
                    "requests a file")));
        }
        return files;
    }

    /** An engine waits for S3 too, but its requests are not the product's. */
    private Map<String, String> settingsOfAnEngine() {
        SlowS3 proxy = new SlowS3(testbed.eventLoop(), URI.create("http://" + deployment.s3.address()));
        proxy.delay(plan.deployment.delays());
        return proxy.inFrontOf(deployment.s3.settings());
    }

    private Fronts fronts() {
        return new Fronts(
                testbed.eventLoop(),
                deployment.frontPorts.stream().map(Port::number).toList());
    }

    /** It is empty if no front answers. */
    private Optional<Path> download() throws IOException {
        Path files = Files.createDirectories(testbed.dir().resolve("snapshot"));
        try {
            front.download(
                    files, path -> padded.filter(history -> history.has(path)).isPresent());
            return Optional.of(files);
        } catch (Exception e) {
            logbook.failed("fetching the last snapshot", e);
            return Optional.empty();
        }
    }

    /** Checks the last snapshot's files, and times the yardsticks on them. */
    private void useFiles(Path files, Question.Shown all) throws InterruptedException, SQLException {
        try (PlainDuckDb plain = new PlainDuckDb(testbed.dir(), ledger, logbook)) {
            plain.check(files, all);
            if (plan.withoutYardstick) {
                scorecard.addQueries(measured, new Window(0, 0));
                return;
            }
            testbed.say("waiting for the movers, and then timing plain DuckDB");
            awaitRest();
            // The table grew while it was measured, so the yardstick gets the rows that it had half way.
            Window halfWay = timePlain(plain, plain.compact(files, all, (measured.fromMs() + measured.toMs()) / 2));
            scorecard.addQueries(measured, halfWay);
            if (plan.clients > 0) {
                scorecard.addThroughput("under these events", measured, halfWay, SHARE_UNDER_LOAD);
                Window atRest =
                        withClients((number, due) -> analysts.ask(Question.Kind.inTurn(number), measured.toMs(), due));
                scorecard.addThroughput(
                        "at rest", atRest, timePlain(plain, plain.compact(files, all, measured.toMs())), SHARE_AT_REST);
            }
        }
    }

    private void offerTheLoad() throws IOException, InterruptedException {
        try (Crew crew = new Crew(timetable::nowMs, logbook, measured.toMs())) {
            feed.start(crew, deployment.kafka.address(), plan.traffic);
            sleepUntil(0);
            testbed.say("warming up");
            cuts.follow(crew, timetable, logbook);
            rowStore.start(crew, context);
            crew.offer("statement", plan.statements, statements::send);
            crew.pace("meter", 1, (number, due) -> meter.read());
            crew.pace(FrontLoad.LOAD_TABLE, plan.loadTables, (number, due) -> front.call(due));
            crew.offer(StockEngine.PLAN, plan.plans, (number, due) -> engine.plan(due));
            crew.pace(Trims.UNTRIMMED, 1, (number, due) -> trims.note());
            crew.offer(Analysts.FRESHNESS, plan.probes, (number, due) -> analysts.chaseNewEvent(feed));
            Crew.Work query = (number, due) -> analysts.ask(Question.Kind.inTurn(number), timetable.nowMs(), due);
            crew.offer("query", plan.clients == 0 ? plan.queries : 0, query);
            hire(crew, plan.clients, query);

            sleepUntil(measured.fromMs());
            testbed.say("measuring");
            Scorecard.Reading before = read();
            Optional<Window> afterTheFault = plan.fault == null ? Optional.empty() : Optional.of(deal(plan.fault));
            sleepUntil(measured.toMs());
            Scorecard.Reading after = read();
            awaitStragglers(crew);
            front.finish();
            scorecard.addTimes(measured, plan.frontPlans);
            scorecard.addCosts(before, after);
            afterTheFault.ifPresent(scorecard::addRecovery);
            Stream.of(FrontLoad.LOAD_TABLE, Cuts.UNPUBLISHED, Analysts.FRESHNESS)
                    .forEach(work -> testbed.say(scorecard.course(work, afterTheFault.orElse(measured))));
        }
    }

    private Window deal(Fault fault) throws IOException, InterruptedException {
        String victim = fault.choose(deployment.product, catalog);
        sleepUntil(measured.fromMs() + (measured.toMs() - measured.fromMs()) / 4);
        Window after = new Window(timetable.nowMs(), measured.toMs());
        testbed.say("%s %s".formatted(fault.action(), victim));
        fault.strike(deployment.product, victim);
        return after;
    }

    /** A yardstick must not share the machine with the workers' backlog. */
    private void awaitRest() {
        Patience.until(Patience.LONG, () -> {
            LaneBounds log = cuts.fresh().source(Deployment.LOG).lanes();
            return log.start().equals(log.end());
        });
    }

    private Window timePlain(PlainDuckDb plain, PlainDuckDb.Rows rows) throws InterruptedException, SQLException {
        for (Question.Kind kind : Question.Kind.values()) {
            plain.ask(kind, rows);
        }
        return withClients((number, due) -> plain.ask(Question.Kind.inTurn(number), rows));
    }

    private Window withClients(Crew.Work query) throws InterruptedException {
        Window window = new Window(timetable.nowMs(), timetable.nowMs() + YARDSTICK_MS);
        try (Crew crew = new Crew(timetable::nowMs, logbook, window.toMs())) {
            hire(crew, Math.max(1, plan.clients), query);
            awaitStragglers(crew);
        }
        return window;
    }

    /** Each client begins with another kind of query. */
    private static void hire(Crew crew, int clients, Crew.Work query) {
        for (int each = 0; each < clients; each++) {
            int client = each;
            crew.repeat("query", (number, due) -> query.run(number + client, due));
        }
    }

    private void awaitStragglers(Crew crew) throws InterruptedException {
        if (!crew.await(STRAGGLERS)) {
            logbook.failed("the end", new IllegalStateException("some work did not end, and is in no figure"));
        }
    }

    private Scorecard.Reading read() {
        Table table = cuts.fresh();
        Map<String, Long> counts = new TreeMap<>(Map.of(
                "Events published",
                        Cuts.total(table.source(Deployment.LOG).lanes().end()),
                "Events that left the log",
                        Cuts.total(table.source(Deployment.LOG).lanes().start()),
                "Rows that entered the row store",
                        Cuts.total(table.source(Deployment.ROWS).lanes().end()),
                "Events that the horizon let go", Cuts.total(trims.firstNeeded()),
                "Events that were trimmed", Cuts.total(trims.firstOffsets()),
                "Corrections saved", rowStore.correctionsSaved()));
        if (plan.deployment.pools > 1) {
            // The table's own pool has other work than the rest.
            deployment
                    .processes()
                    .forEach((name, process) -> process.info()
                            .totalCpuDuration()
                            .filter(any -> name.startsWith(Deployment.POOL))
                            .ifPresent(time -> counts.put("Processor ms of " + name, time.toMillis())));
        }
        return new Scorecard.Reading(
                timetable.nowMs(),
                feed.acknowledged(),
                counts,
                deployment.slowS3.map(SlowS3::requests),
                deployment.slowS3.map(SlowS3::bytes),
                meter.read());
    }

    private long published() {
        return Cuts.total(cuts.fresh().source(Deployment.LOG).lanes().end());
    }

    private void sleepUntil(long ms) throws InterruptedException {
        Thread.sleep(Math.max(0, ms - timetable.nowMs()));
    }
}
