package io.fedcat.stores.core.key;

import io.fedcat.data.row.Key;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadFiles;
import io.fedcat.stores.key.Grave;
import io.fedcat.stores.key.Graves;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The files of graves that a table lists. Those of another order than its present one stay listed, but do not count. */
public record GraveFiles(DeadFiles store, Table table) {
    public static GraveFiles of(Stores stores, Table table) {
        return new GraveFiles(
                stores.files(table, table.editStore().orElseThrow()).deadFiles(), table);
    }

    /** The ids of the columns of the table's order. */
    public List<Integer> orderBy() {
        return table.schema().orderColumns().stream().map(Column::id).toList();
    }

    /** The oldest first. One that does not name its order has the table's. */
    public List<DeadFile> inForce() {
        return table.edits().ofGraves().stream()
                .filter(file -> store.orderOfGraves(file)
                        .map(orderBy()::equals)
                        .orElse(!table.schema().orderColumns().isEmpty()))
                .toList();
    }

    public void read(DeadFile file, BiConsumer<Key, Grave> action) {
        store.readGraves(file, orderBy().size(), action);
    }

    /** The graves of some files, and then these later ones. */
    public Graves before(Graves later, List<DeadFile> files) {
        Graves all = Graves.of(table.schema());
        files.forEach(file -> read(file, all::add));
        later.forEach(all::add);
        return all;
    }

    /** Writes as many as the table remembers and a format level can hold, and gives the file's path. It is null if that is none. */
    public @Nullable String write(long token, Graves graves, FormatLevel level) {
        Graves kept = level.has(FormatLevel.LEVEL_14) ? graves : graves.ofFirstFormat();
        kept.keepNewest();
        return kept.size() == 0 ? null : store.writeGraves(token, kept, orderBy(), level);
    }
}
