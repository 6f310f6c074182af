package io.fedcat.cli.support;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.Credentials;
import io.fedcat.client.FedcatClient;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.Request;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.location.AllowedLocations;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** What commands that talk to the catalog have in common. Their subcommands are their methods. */
@Command(synopsisSubcommandLabel = "COMMAND")
public abstract class CatalogCommand {
    @Spec
    CommandSpec spec;

    @Option(names = "--json", scope = ScopeType.INHERIT, description = "Print JSON, for scripts.")
    boolean json;

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            scope = ScopeType.INHERIT,
            description = "How long to keep trying the catalog. Default: 10s.")
    Duration timeout = Duration.ofSeconds(10);

    /** Who changes are put down to, in a table's history and in lists of claims and pins. */
    protected static String user() {
        return System.getProperty("user.name") + " (cli)";
    }

    /** The run's client. It is closed when the command ends. */
    protected final FedcatClient catalog() {
        return Connection.of(spec).client(timeout);
    }

    /** As they were given, if they were. */
    protected final Optional<String> catalogUrls() {
        return Optional.ofNullable(Connection.of(spec).urls).filter(urls -> !urls.isBlank());
    }

    protected final ClientOptions clientOptions() {
        return Connection.of(spec).options().withTimeout(timeout);
    }

    /**
     * For a command that only shows rows to its user, or writes that user's own. It obeys a list of locations if there is one. Any
     * other command needs {@link LocationsOption}.
     */
    protected final StoreSettings personalStoreSettings() {
        return StoreSettings.ofThisProcess()
                .confinedTo(AllowedLocations.from(
                                System.getenv(), Connection.of(spec).isSecured())
                        .orElse(AllowedLocations.ANY));
    }

    protected final Credentials credentials() {
        return Connection.of(spec).credentials();
    }

    /** Those that an option or the environment names. */
    protected final List<Path> credentialFiles() {
        return Stream.concat(
                        Stream.ofNullable(Connection.of(spec).credentialFile),
                        Stream.ofNullable(System.getenv(Credentials.CREDENTIAL_FILE))
                                .filter(name -> !name.isBlank())
                                .map(Path::of))
                .toList();
    }

    protected final Duration timeout() {
        return timeout;
    }

    /** Sends a request, and ends the command unless it is saved. */
    protected final <R extends Receipt> Outcome.Saved<R> save(Request<R> request) {
        Outcome.Saved<R> saved = saved(catalog().submit(request).join());
        changed();
        return saved;
    }

    /** Records that the command has changed something, so that no later failure says that it has not. */
    protected final void changed() {
        Connection.of(spec).markChanged();
    }

    /** Ends the command unless the outcome is saved. */
    protected static <R extends Receipt> Outcome.Saved<R> saved(Outcome<R> outcome) {
        if (outcome instanceof Outcome.Refused<R> refused) {
            throw CommandFailure.of(refused);
        }
        if (outcome instanceof Outcome.Unknown<R> unknown) {
            throw CommandFailure.of(unknown, "Once the catalog answers, look whether it applied before you repeat it.");
        }
        return (Outcome.Saved<R>) outcome;
    }

    /** Prints a result: the value under {@code --json}, and otherwise the text. */
    protected final void print(Object value, Object text) {
        out().println(json ? Text.json(value) : text);
    }

    /** Tells the user something that is not the result. */
    protected final void note(String message) {
        err().println("fedcat: " + message);
    }

    protected final boolean json() {
        return json;
    }

    protected final PrintWriter err() {
        return spec.commandLine().getErr();
    }

    protected final PrintWriter out() {
        return spec.commandLine().getOut();
    }
}
