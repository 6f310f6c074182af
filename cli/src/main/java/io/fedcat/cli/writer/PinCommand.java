package io.fedcat.cli.writer;

import static java.util.Objects.requireNonNullElse;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.Grid;
import io.fedcat.cli.support.Text;
import io.fedcat.model.report.PinList;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RenewPin;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.retention.Pin;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "pin", description = "Keep a version readable for longer than a cut does.")
public final class PinCommand extends CatalogCommand {
    static final class Lifetime {
        @Option(names = "--ttl", paramLabel = "TIME", description = "How long from now; 1d at most. Default: 1h.")
        Duration ttl = Duration.ofHours(1);
    }

    @Command(description = "Pin a version under a name.")
    void take(
            @Parameters(paramLabel = "NAME") String name,
            @Option(
                            names = "--version",
                            paramLabel = "N",
                            description = "Any from the horizon on. Default: the newest.")
                    @Nullable
                    Long version,
            @Option(names = "--holder", paramLabel = "NAME", description = "Default: your user name.") @Nullable
                    String holder,
            @Mixin Lifetime lifetime) {
        report(save(new TakePin(name, version, requireNonNullElse(holder, user()), lifetime.ttl.toMillis())), lifetime);
    }

    @Command(description = "Make a live pin last longer.")
    void renew(@Parameters(paramLabel = "NAME") String name, @Mixin Lifetime lifetime) {
        report(save(new RenewPin(name, lifetime.ttl.toMillis())), lifetime);
    }

    @Command(description = "End a pin. Cuts that were read through it lose its protection.")
    void release(@Parameters(paramLabel = "NAME") String name) {
        print(save(new ReleasePin(name)), "Released pin " + name + ".");
    }

    @Command(description = "List the live pins.")
    void list() {
        PinList live = catalog().pins().join();
        Grid grid = new Grid("PIN", "VERSION", "ENDS IN", "HOLDER");
        for (Pin pin : live.pins()) {
            grid.row(
                    pin.name(),
                    pin.version(),
                    Text.duration(pin.expiresAtMs() - live.clockMs()),
                    Text.signed(pin.holder(), pin.principal()));
        }
        print(live, grid);
    }

    private void report(Outcome.Saved<Receipt.Pinned> saved, Lifetime lifetime) {
        Pin pin = saved.receipt().pin();
        print(
                saved,
                "Pin %s holds version %d for at least %s."
                        .formatted(pin.name(), pin.version(), Text.duration(lifetime.ttl.toMillis())));
    }
}
