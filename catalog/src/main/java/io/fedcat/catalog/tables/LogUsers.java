package io.fedcat.catalog.tables;

import io.fedcat.catalog.collections.HashTrie;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePSet;

/** Which tables have a log of some identity, by its hash. Every collector asks who else has its table's logs. */
record LogUsers(HashTrie<Integer, TreePSet<TableName>> byHash) {
    static final LogUsers NONE = new LogUsers(HashTrie.empty());

    static List<Integer> hashesOf(@Nullable Table table) {
        List<Integer> hashes = new ArrayList<>(0);
        for (Source source : table == null ? List.<Source>of() : table.sources()) {
            String identity = identityOf(source);
            if (identity != null) {
                hashes.add(identity.hashCode());
            }
        }
        return List.copyOf(hashes);
    }

    static LogUsers of(List<KeptTable> tables) {
        HashTrie.Editor<Integer, TreePSet<TableName>> byHash = NONE.byHash.edit();
        for (KeptTable table : tables) {
            for (int hash : table.beforePublishes() instanceof PackedTable packed
                    ? packed.logHashes()
                    : hashesOf(table.table())) {
                byHash.set(hash, orNone(byHash.get(hash)).plus(table.name()));
            }
        }
        return new LogUsers(byHash.build());
    }

    /** Those with that identity, and rarely others. */
    Set<TableName> perhapsOf(String identity) {
        return orNone(byHash.get(identity.hashCode()));
    }

    /** Either is null if the table did not exist. */
    LogUsers changed(TableName name, @Nullable Table before, @Nullable Table after) {
        if (before != null && after != null && haveSameLogs(before, after)) {
            return this;
        }
        HashTrie<Integer, TreePSet<TableName>> changed = byHash;
        for (int hash : hashesOf(before)) {
            TreePSet<TableName> others = orNone(changed.get(hash)).minus(name);
            changed = others.isEmpty() ? changed.minus(hash) : changed.plus(hash, others);
        }
        for (int hash : hashesOf(after)) {
            changed = changed.plus(hash, orNone(changed.get(hash)).plus(name));
        }
        return new LogUsers(changed);
    }

    @SuppressWarnings("ReferenceEquality") // What a commit did not touch is the same instance, and need not be read.
    private static boolean haveSameLogs(Table before, Table after) {
        boolean same = before.sources().size() == after.sources().size();
        for (int i = 0; same && i < before.sources().size(); i++) {
            Source was = before.sources().get(i);
            Source is = after.sources().get(i);
            same = was == is || Objects.equals(identityOf(was), identityOf(is));
        }
        return same;
    }

    private static @Nullable String identityOf(Source source) {
        return source.kind() == SourceKind.LOG ? source.lanes().identity() : null;
    }

    private static TreePSet<TableName> orNone(@Nullable TreePSet<TableName> names) {
        return names == null ? TreePSet.empty() : names;
    }
}
