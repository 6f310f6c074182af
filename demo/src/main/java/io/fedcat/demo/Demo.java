package io.fedcat.demo;

import io.fedcat.client.FedcatClient;
import io.fedcat.data.error.StoreException;
import io.fedcat.demo.check.Checker;
import io.fedcat.demo.check.Tally;
import io.fedcat.demo.scene.ColumnAdded;
import io.fedcat.demo.scene.LeaderKill;
import io.fedcat.demo.scene.MoverCrash;
import io.fedcat.demo.scene.MoverFreeze;
import io.fedcat.demo.scene.Scene;
import io.fedcat.demo.scene.World;
import io.fedcat.demo.screen.Progress;
import io.fedcat.demo.screen.Screen;
import io.fedcat.demo.screen.Screen.Tone;
import io.fedcat.demo.stage.Chore;
import io.fedcat.demo.stage.DemoFailure;
import io.fedcat.demo.stage.Role;
import io.fedcat.demo.stage.Stage;
import io.fedcat.demo.traffic.Ledger;
import io.fedcat.demo.traffic.Producer;
import io.fedcat.demo.traffic.Reweigher;
import io.fedcat.demo.traffic.Shipments;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalClusterException;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.local.stores.StoreServers;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.Table;
import io.fedcat.scan.verify.Verifier;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;

/** One run of the demo, from the first process to the verdict. Closing it, or Ctrl-C, ends all that it started. */
public final class Demo implements AutoCloseable {
    /** @param share how much of the run should have passed before the scene begins */
    private record Cue(double share, Scene scene) {}

    private static final List<Cue> SCRIPT = List.of(
            new Cue(0.12, new MoverCrash()),
            new Cue(0.26, new MoverFreeze()),
            new Cue(0.70, new ColumnAdded()),
            new Cue(0.84, new LeaderKill()));

    private final StoreChoice choice;
    private final Screen screen;
    private final Narration narration;
    private final Stage stage = new Stage();
    private final Ledger ledger = new Ledger();
    private final Score score = new Score(ledger);
    private final Thread onCtrlC = new Thread(this::stop, "demo-stop");
    private Supplier<Tally> tally = () -> Tally.NONE;
    private String catalogUrl = "";
    private boolean passed;

    /** @param terminal whether {@code out} takes colours and can be redrawn */
    public Demo(PrintWriter out, boolean terminal, StoreChoice choice) {
        this.choice = choice;
        screen = new Screen(out, terminal);
        narration = new Narration(screen);
        Runtime.getRuntime().addShutdownHook(onCtrlC);
    }

    /**
     * Plays every scene and tells the verdict.
     *
     * @param length how long rows flow. If the scenes need longer, they get it.
     */
    public DemoReport run(Duration length) {
        narration.opening();
        try {
            perform(length);
        } catch (DemoFailure | LocalClusterException | CatalogException | StoreException e) {
            score.problem("The demo could not finish. " + e.getMessage());
        }
        DemoReport report = score.report(progress(), screen.elapsed());
        passed = report.passed();
        screen.removePanel();
        narration.verdict(report, stage.dir());
        return report;
    }

    /** Tells how to reach the table, and waits for Ctrl-C. */
    public void stay() throws InterruptedException {
        narration.staying(catalogUrl, stage.storesFile());
        new CountDownLatch(1).await();
    }

    /** The files of a run that did not pass are kept. */
    @Override
    public void close() {
        if (passed) {
            stage.discard();
        } else {
            stage.stop();
        }
        try {
            Runtime.getRuntime().removeShutdownHook(onCtrlC);
        } catch (IllegalStateException ctrlC) {
            // The hook is running, and has nothing left to end.
        }
    }

    private void perform(Duration length) {
        World world = setUp();
        Stores stores = new Stores(stage.storesFile().map(StoreSettings::read).orElse(StoreSettings.NONE));
        Table table = world.cut().table();
        Checker checker = new Checker(world.client(), stores, ledger);
        tally = checker::tally;
        Producer producer = new Producer(stores.log(table, table.source(Shipments.LOG)), ledger);
        Reweigher reweigher = new Reweigher(
                WorkerContext.of(world.client(), stores, Shipments.TABLE, "corrector")
                        .withListener(event -> {}),
                ledger);
        List<Chore> traffic = List.of(
                stage.startChore("producer", Duration.ofMillis(250), producer::catchUp),
                stage.startChore("corrector", Duration.ofMillis(500), reweigher::correctSome),
                stage.startChore("checker", Duration.ofMillis(250), checker::check));
        narration.flowing(catalogUrl);
        Chore panel = stage.startChore("panel", Duration.ofMillis(250), () -> screen.show(progress()));
        try {
            play(world, checker, length);
            screen.heading(Tone.STRONG, "The producer stops");
            traffic.forEach(Chore::finish);
            checkEverything(world, checker, stores);
        } finally {
            panel.close();
        }
    }

    private World setUp() {
        LocalCluster cluster = stage.startCluster();
        Path home = stage.dir().resolve("stores");
        CreateTable creation = choice == StoreChoice.REAL ? onRealStores(home) : Shipments.create(home);
        // One node is enough to find the others, and fits on a line.
        catalogUrl = cluster.node(0).url().toString();
        cluster.awaitServing();
        FedcatClient client = cluster.connect();
        stage.onStop(client::close);
        World world = new World(stage, cluster, client, ledger, screen);
        world.commit(creation);
        stage.startWorker("keeper", Role.KEEPER);
        stage.startWorker("mover-1", Role.LOG_TO_ROWS);
        stage.startWorker("mover-2", Role.ROWS_TO_FILES);
        return world;
    }

    private CreateTable onRealStores(Path home) {
        narration.startingServers();
        KafkaBroker kafka = new KafkaBroker(home.resolve("kafka"));
        PostgresServer postgres = new PostgresServer(home.resolve("postgres"));
        stage.startServers(StoreServers.of(kafka, postgres));
        String topic = kafka.createTopic(Shipments.TABLE.name(), Shipments.PARTITIONS, Map.of("retention.ms", "-1"));
        return Shipments.create(topic + "?trim=true", postgres.location() + "/postgres", home);
    }

    private void play(World world, Checker checker, Duration length) {
        Duration start = screen.elapsed();
        for (Cue cue : SCRIPT) {
            stage.pause(
                    start.plusMillis((long) (length.toMillis() * cue.share())).minus(screen.elapsed()));
            screen.heading(
                    Tone.STRONG, (SCRIPT.indexOf(cue) + 1) + ". " + cue.scene().title());
            cue.scene().play(world);
            score.played(cue.scene());
            narration.checked(stage.await("a query to be answered", checker::check));
        }
        stage.pause(start.plus(length).minus(screen.elapsed()));
    }

    /** Until now each cut has said how much it shows. Here that must be all that was ever written. */
    private void checkEverything(World world, Checker checker, Stores stores) {
        narration.checked(stage.await(
                "the last rows to be published",
                () -> checker.check().filter(answer -> answer.published() >= ledger.size())));
        Verifier.verify(stores, world.cut().table())
                .findings()
                .forEach(finding -> score.problem("fedcat verify found: " + finding));
    }

    private Progress progress() {
        return new Progress(
                tally.get(),
                stage.messages(message -> message.step() == Step.SAVED).size());
    }

    private void stop() {
        screen.close("Stopping the demo's processes and deleting its files.");
        stage.discard();
    }
}
