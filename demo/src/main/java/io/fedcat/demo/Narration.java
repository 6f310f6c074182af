package io.fedcat.demo;

import static io.fedcat.demo.screen.Screen.format;

import io.fedcat.demo.check.Answer;
import io.fedcat.demo.screen.Screen;
import io.fedcat.demo.screen.Screen.Tone;
import io.fedcat.demo.traffic.Producer;
import io.fedcat.demo.traffic.Shipments;
import io.fedcat.stores.StoreSettings;
import java.nio.file.Path;
import java.util.Optional;

/** What the demo says before, between and after its scenes. */
record Narration(Screen screen) {
    void opening() {
        screen.heading(Tone.STRONG, "fedcat demo: one table over three stores, checked while things break");
        screen.tell(Tone.PLAIN, "Starting three catalog nodes. Ctrl-C stops everything.");
    }

    void startingServers() {
        screen.tell(
                Tone.PLAIN,
                "Starting Kafka for the log and PostgreSQL for the rows. The first run downloads them, about 60 MB.");
    }

    void flowing(String catalogUrl) {
        screen.tell(
                Tone.PLAIN,
                format(
                        "%s gets %,d events a second, spread unevenly over the %d partitions of a log.",
                        Shipments.TABLE, Producer.EVENTS_PER_SECOND, Shipments.PARTITIONS));
        screen.explain(
                Tone.PLAIN,
                "In processes of their own, mover-1 moves them on to a row store, where some are corrected, and mover-2 from there to Parquet files.");
        screen.explain(
                Tone.PLAIN,
                "All the while, SELECT * is run again and again, and every value is compared with the demo's own record of what it wrote.");
        screen.explain(Tone.STRONG, "Watch it in the console: " + catalogUrl + "/");
    }

    void checked(Answer answer) {
        if (answer.mistake() == null) {
            screen.tell(
                    Tone.GOOD,
                    format("Checked: %,d rows, each exactly once and with the right values.", answer.published()));
        } else {
            screen.tell(Tone.BAD, "Wrong answer: " + answer.mistake());
        }
    }

    void verdict(DemoReport report, Path dir) {
        if (!report.passed()) {
            screen.heading(
                    Tone.BAD,
                    report.wrongAnswers() == 0
                            ? "FAILED"
                            : format(
                                    "FAILED: %,d of %,d queries were wrong.", report.wrongAnswers(), report.queries()));
            report.problems().forEach(problem -> screen.explain(Tone.PLAIN, problem));
            screen.explain(Tone.PLAIN, "The logs and data are kept in " + dir);
            return;
        }
        screen.heading(
                Tone.GOOD,
                format("PASSED: all %,d queries saw every row exactly once, under one schema.", report.queries()));
        screen.explain(
                Tone.PLAIN,
                format(
                        "%,d rows, %,d corrections and %,d hand-offs in %d s, through a crashed mover, a stale commit, a new column and a lost leader.",
                        report.rows(), report.corrections(), report.handoffs(), report.seconds()));
        if (report.unansweredQueries() > 0) {
            screen.explain(
                    Tone.PLAIN,
                    format("%d more got no cut in time, and failed rather than guess.", report.unansweredQueries()));
        }
    }

    void staying(String catalogUrl, Optional<Path> storesFile) {
        screen.heading(Tone.STRONG, "The catalog and the workers stay up until Ctrl-C. In another terminal:");
        screen.quote("""
                export FEDCAT_URL=%s%3$s
                bin/fedcat sql "SELECT * FROM %2$s LIMIT 5"
                bin/fedcat verify %2$s
                """.formatted(
                        catalogUrl,
                        Shipments.TABLE,
                        storesFile
                                .map(file -> " " + StoreSettings.VARIABLE + "=" + file)
                                .orElse("")));
    }
}
