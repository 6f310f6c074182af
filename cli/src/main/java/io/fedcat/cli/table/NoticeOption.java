package io.fedcat.cli.table;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.FedcatClient;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Noticeable;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.table.Table;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.workers.turn.NoticedChanges;
import java.util.Map;
import picocli.CommandLine.Option;

/** How a command commits a change that may need a notice for the earlier backups. */
final class NoticeOption {
    // It lets the change be made while a store cannot be reached, and saves no time worth measuring. It is off because
    // an
    // earlier backup could then pass its check and mislead. Turn it on if the store is gone, and take a backup
    // afterwards. See journal/decisions/notices.md.
    @Option(
            names = "--no-notice",
            description = "Leave no notice in the stores, even if earlier backups would need one.")
    boolean skipped;

    Outcome<Receipt.Committed> commit(
            FedcatClient catalog,
            StoreSettings settings,
            String author,
            Table table,
            Change change,
            Map<Integer, Long> newFrom) {
        try (Stores stores = new Stores(settings)) {
            NoticedChanges changes = new NoticedChanges(catalog, stores, author, newFrom);
            if (skipped && change instanceof Noticeable noticeable) {
                // A catalog that needs no notice may be at a level that does not know the field.
                Outcome<Receipt.Committed> plain = changes.submit(table, change);
                return NoticedChanges.lacksNotice(plain) ? changes.submit(table, noticeable.asNoticed()) : plain;
            }
            return changes.commit(table, change);
        } catch (NoticedChanges.NoticeException e) {
            throw ExitCode.FAILED.failure(
                    e.getMessage()
                            + ". If that store is gone or cannot be reached, add --no-notice, and then restore no earlier backup without repeating this change");
        }
    }
}
