package io.fedcat.cli.writer;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.CommandFailure;
import io.fedcat.cli.support.InputFile;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.RequestId;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "commit", description = "Commit any changes, from a file like the body of POST /v1/commits.")
public final class CommitCommand extends CatalogCommand implements Callable<Integer> {
    @Mixin
    InputFile file;

    @Option(
            names = "--id",
            paramLabel = "ID",
            description = "The request id, as <clock_ms>-<nonce>. A retry under the same id gets the first outcome.")
    @Nullable
    RequestId id;

    @Override
    public Integer call() throws IOException {
        Commit commit = file.read(Commit.class);
        RequestId requestId = id == null ? catalog().newRequestId().join() : id;
        Outcome<Receipt.Committed> outcome =
                (id == null ? catalog().submitNew(requestId, commit) : catalog().submit(id, commit)).join();
        if (outcome instanceof Outcome.Unknown<?> unknown) {
            throw CommandFailure.of(
                    unknown,
                    unknown.forgotten()
                            ? "No retry will tell. Look at the table's history."
                            : "To find out, send the same file again with --id " + requestId);
        }
        print(outcome, "Saved as version " + saved(outcome).receipt().version() + ".");
        return 0;
    }
}
