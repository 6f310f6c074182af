package io.fedcat.cli.table;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.Text;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "cut", description = "Take a cut: all that is needed to scan some tables at one version.")
public final class CutCommand extends CatalogCommand implements Runnable {
    private static final Duration PIN_FOR = Duration.ofMinutes(10);

    static final class When {
        @Option(names = "--version", paramLabel = "N", description = "Cut at that version, and pin it for 10 minutes.")
        @Nullable
        Long version;

        @Option(names = "--pin", paramLabel = "NAME", description = "Cut at the version of that pin.")
        @Nullable
        String pin;
    }

    @Parameters(paramLabel = "TABLE", arity = "1..*")
    List<TableName> tables;

    @ArgGroup
    When when = new When();

    @Option(names = "--bounds", description = "List every lane and manifest.")
    boolean bounds;

    @Override
    public void run() {
        String pin = when.version == null ? when.pin : pin(when.version);
        Cut cut = (pin == null ? catalog().cut(tables) : catalog().cutAtPin(pin, tables))
                .join()
                .cut();
        print(cut, text(cut));
    }

    private String pin(long version) {
        TakePin pin = new TakePin("cut-" + UUID.randomUUID(), version, user(), PIN_FOR.toMillis());
        return save(pin).receipt().pin().name();
    }

    private String text(Cut cut) {
        StringJoiner text = new StringJoiner("\n\n");
        text.add("Version " + cut.version() + ", pinned for " + Text.duration(cut.pinnedForMs()) + ".");
        for (Table table : cut.tables()) {
            text.add(TableText.heading(table) + "\n" + TableText.sources(table));
            if (bounds) {
                table.sources()
                        .forEach(source -> text.add(TableText.bounds(source).toString()));
            }
        }
        return text.toString();
    }
}
