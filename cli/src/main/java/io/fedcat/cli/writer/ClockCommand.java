package io.fedcat.cli.writer;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.Grid;
import io.fedcat.cli.support.Text;
import io.fedcat.model.report.Clock;
import picocli.CommandLine.Command;

@Command(name = "clock", description = "Show the newest version, the horizon and the catalog clock.")
public final class ClockCommand extends CatalogCommand implements Runnable {
    @Override
    public void run() {
        Clock clock = catalog().clock().join();
        print(
                clock,
                new Grid("VERSION", "HORIZON", "CLOCK MS", "RETENTION")
                        .row(clock.version(), clock.horizon(), clock.clockMs(), Text.duration(clock.retentionMs())));
    }
}
