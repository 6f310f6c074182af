package io.fedcat.workers.turn;

import static io.fedcat.client.Blocking.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Noticeable;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.Notices;
import io.fedcat.stores.dead.IssuedOrigins;
import io.fedcat.stores.dead.SavedEdits;
import io.fedcat.stores.location.Location;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.edit.ReturningLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits changes of a table's definition, and first leaves {@link Notices} for those that the catalog says need them.
 *
 * @param newFrom for a {@link ReturningLog}, where the new records of each truncated lane begin
 */
public record NoticedChanges(FedcatClient catalog, Stores stores, String author, Map<Integer, Long> newFrom) {
    private static final Logger LOG = LoggerFactory.getLogger(NoticedChanges.class);

    public NoticedChanges(FedcatClient catalog, Stores stores, String author) {
        this(catalog, stores, author, Map.of());
    }

    /** A store could not take its notice, so nothing was changed. */
    public static final class NoticeException extends StoreException {
        NoticeException(Source source, StoreException cause) {
            super("nothing was changed, because a notice for the earlier backups could not be left in '%s': %s"
                    .formatted(source.name(), cause.getMessage()));
            initCause(cause);
        }
    }

    public static boolean lacksNotice(Outcome<?> outcome) {
        return outcome instanceof Outcome.Refused<?> refused && refused.code() == ErrorCode.NOTICE_NEEDED;
    }

    /**
     * Opens no store unless a notice is needed, or a source is relocated.
     *
     * @param table as of the schema that the change names
     */
    public Outcome<Receipt.Committed> commit(Table table, Change change) {
        Outcome<Receipt.Committed> outcome = commitAfterNotices(table, change);
        if (change instanceof RelocateSource relocation && outcome instanceof Outcome.Saved) {
            markAsLeft(table, relocation, outcome.orThrow().version());
        }
        return outcome;
    }

    /** A catalog that goes back to before the relocation knows only the old location, which shows none of the later writes. */
    private void markAsLeft(Table table, RelocateSource relocation, long version) {
        Source old = table.source(relocation.source());
        if (old.kind() == SourceKind.LOG || old.showsAttachedTable()) {
            return;
        }
        try {
            stores.requireMarker(table, old);

            stores.requireSound(table, old);
            new Notices(stores, table, old).postLeft(version, textOf(relocation));
        } catch (StoreException e) {
            // A store that is gone fails such a catalog's workers by itself.
            LOG.debug("could not mark the old location of '{}'", old.name(), e);
        }
    }

    private Outcome<Receipt.Committed> commitAfterNotices(Table table, Change change) {
        Outcome<Receipt.Committed> plain = submit(table, change);
        if (!lacksNotice(plain) || !(change instanceof Noticeable noticeable)) {
            return plain;
        }
        // Not the schema's id: after a restore, that is below the ids in the backups of the history that was given up.
        long version = await(catalog.clock()).version();
        Map<Notices, Notices.Notice> posted = new LinkedHashMap<>();
        for (Source source : placesFor(table, change)) {
            try {
                if (source.kind() != SourceKind.LOG) {
                    // A post would succeed on any disk.
                    stores.requireMarker(table, source);
                    stores.requireSound(table, source);
                }
                Notices notices = new Notices(stores, table, source);
                posted.put(notices, notices.post(version, textOf(change)));
            } catch (StoreException e) {
                tidy(posted, Notices::withdraw);
                throw new NoticeException(source, e);
            }
        }
        if (!(change instanceof RelocateSource)) {
            postBesideTheFiles(table, version, change, posted);
        }
        Outcome<Receipt.Committed> outcome = submit(table, noticeable.asNoticed());
        if (outcome instanceof Outcome.Refused) {
            tidy(posted, Notices::withdraw);
        } else if (outcome instanceof Outcome.Saved) {
            tidy(posted, Notices::removeSupersededBy);
        }
        return outcome;
    }

    /** Commits the change as it is, without leaving any notice. */
    public Outcome<Receipt.Committed> submit(Table table, Change change) {
        Optional<Outcome<Receipt.Committed>> returned = change instanceof AttachSource attach
                ? ReturningLog.attach(
                        WorkerContext.of(catalog, stores, table.name(), author).withListener(event -> {}),
                        table,
                        attach,
                        newFrom)
                : Optional.empty();
        Outcome<Receipt.Committed> outcome = returned.orElseGet(() -> await(catalog.submit(Commit.of(author, change))));
        if (change instanceof RelocateSource relocation && outcome instanceof Outcome.Saved) {
            markAsArrived(table, relocation, outcome.orThrow().version());
            carryTheCheck(table, relocation);
        }
        return outcome;
    }

    /** The copy of a log may be from before a collector compared its moved records, which cannot be repeated once their rows have been corrected. */
    private void carryTheCheck(Table table, RelocateSource relocation) {
        Source old = table.source(relocation.source());
        if (old.kind() != SourceKind.LOG || old.isUnwritten() || !new Location(old.location()).isLocal()) {
            return;
        }
        try {
            long attachedIn =
                    old.mapping().stream().mapToLong(Field::since).min().orElse(Long.MAX_VALUE);
            LaneVector none = LaneVector.zeros(old.lanes().count());
            LogStore copy = stores.log(table, old.at(relocation.location()));
            LaneVector there = copy.checkedForCopies(attachedIn, old.lanes(), none);
            LaneVector checked = stores.log(table, old).checkedForCopies(attachedIn, old.lanes(), there);
            if (!there.hasReached(checked)) {
                copy.noteCheckedForCopies(old.lanes().withStart(checked));
            }
        } catch (StoreException e) {
            // The collector then keeps what it cannot find.
            LOG.debug("could not tell the new location of '{}' how far it has been checked", old.name(), e);
        }
    }

    /** The new location may be a former one, a copy of one, or only another way to the old one. */
    private void markAsArrived(Table table, RelocateSource relocation, long version) {
        Source old = table.source(relocation.source());
        if (old.kind() == SourceKind.LOG || old.showsAttachedTable()) {
            return;
        }
        Source relocated = old.at(relocation.location());
        if (relocation.identity() != null) {
            relocated = relocated.identifiedAs(relocation.identity());
        }
        try {
            stores.requireMarker(table, relocated);
            new Notices(stores, table, relocated).postArrived(version);
            if (old.kind() == SourceKind.FILES && table.restoredAt() > 0) {
                // A relocation that is repeated after a restore leads to a copy from before it.
                SavedEdits copy = stores.files(table, relocated).savedEdits();
                if (!copy.beginnings().containsKey(table.restoredAt())) {
                    Map<Long, IssuedOrigins> lacking =
                            new HashMap<>(stores.files(table, old).savedEdits().beginnings());
                    lacking.keySet().removeAll(copy.beginnings().keySet());
                    lacking.forEach(copy::noteBeginning);
                }
            }
        } catch (StoreException e) {
            // Its first writer or collector does it, if there is any need.
            LOG.debug("could not mark the new location of '{}'", old.name(), e);
        }
    }

    /** A log's board may be lost, and then be begun again by the old catalog's workers without a trace. */
    private void postBesideTheFiles(Table table, long version, Change change, Map<Notices, Notices.Notice> posted) {
        table.editStore().ifPresent(home -> {
            try {
                stores.requireMarker(table, home);
                Notices notices = new Notices(stores, table, home);
                posted.put(notices, notices.post(version, textOf(change)));
            } catch (StoreException e) {
                LOG.warn(
                        "only the logs have the notice, because '{}' could not take it: {}",
                        home.name(),
                        e.getMessage());
            }
        });
    }

    private static List<Source> placesFor(Table table, Change change) {
        if (change instanceof RelocateSource relocation) {
            return List.of(table.source(relocation.source()));
        }
        List<Source> logs = new ArrayList<>(table.sources());
        logs.removeIf(source -> source.kind() != SourceKind.LOG);
        if (change instanceof AttachSource attach) {
            // A backup may have it from before it was detached.
            SourceSpec log = attach.source();
            LaneBounds unread = new LaneBounds(LaneVector.EMPTY, LaneVector.EMPTY, LaneVector.EMPTY);
            Source attached = new Source(log.name(), SourceKind.LOG, log.location(), 0, List.of(), unread);
            logs.add(log.identity() == null ? attached : attached.identifiedAs(log.identity()));
        }
        return logs;
    }

    /** Whether this is the notice of a relocation of the source to its location. */
    public static boolean leadsTo(Notices.Notice notice, Source source) {
        String start = relocationOf(source.name());
        return notice.text().startsWith(start)
                && new Location(notice.text().substring(start.length()))
                        .isSameStore(new Location(withoutOptions(source.location())));
    }

    private static String relocationOf(String source) {
        return "relocate '%s' to ".formatted(source);
    }

    private static String textOf(Change change) {
        if (change instanceof RelocateSource relocation) {
            return relocationOf(relocation.source()) + withoutOptions(relocation.location());
        }
        if (change instanceof AttachSource attach) {
            return "attach the log '%s', whose keys other columns may have had"
                    .formatted(attach.source().name());
        }
        return "give a log's key to another column: "
                + ((Alter) change).edits().stream().map(NoticedChanges::textOf).collect(Collectors.joining(", "));
    }

    private static String textOf(SchemaEdit edit) {
        if (edit instanceof SchemaEdit.Remap remap) {
            return "remap %s in '%s' to the key '%s'".formatted(remap.column(), remap.source(), remap.field());
        }
        return edit.getClass().getSimpleName().toLowerCase(Locale.ROOT) + " " + edit.column();
    }

    /** Other tenants of the old location can read the notice. */
    private static String withoutOptions(String location) {
        return location.replaceFirst("\\?.*", "");
    }

    /** A notice too many only makes a check fail that could have passed. */
    private static void tidy(Map<Notices, Notices.Notice> posted, BiConsumer<Notices, Notices.Notice> step) {
        posted.forEach((notices, notice) -> {
            try {
                step.accept(notices, notice);
            } catch (StoreException e) {
                LOG.warn("could not remove a notice: {}", e.getMessage());
            }
        });
    }
}
