package io.fedcat.catalog.tables;

import io.fedcat.catalog.budget.Shares;
import io.fedcat.catalog.collections.Intact;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.util.Comparator;
import java.util.Optional;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * The names that were dropped and not used again.
 *
 * @param lastForgotten the version of the newest drop that the horizon has passed, or 0
 */
record Tombstones(TreePMap<TableName, Drop> byName, TreePSet<Drop> byVersion, long lastForgotten, Shares charges) {
    private static final long TOMBSTONE_BYTES = 256;

    static final Tombstones NONE = none(0);

    record Drop(TableName name, long version) {}

    private static Tombstones none(long lastForgotten) {
        return new Tombstones(
                TreePMap.empty(),
                TreePSet.empty(Comparator.comparingLong(Drop::version).thenComparing(Drop::name)),
                lastForgotten,
                Shares.NONE);
    }

    Optional<Long> versionOf(TableName name) {
        return Optional.ofNullable(Intact.get(byName, name)).map(Drop::version);
    }

    Tombstones plus(TableName name, long version) {
        Drop drop = new Drop(Intact.key(name), version);
        Tombstones others = minus(name);
        return new Tombstones(
                byName.plus(name, drop),
                others.byVersion.plus(drop),
                lastForgotten,
                others.charges.plus(name.namespace(), bytesOf(name)));
    }

    Tombstones minus(TableName name) {
        Drop drop = Intact.get(byName, name);
        return drop == null
                ? this
                : new Tombstones(
                        byName.minus(name),
                        byVersion.minus(drop),
                        lastForgotten,
                        charges.plus(name.namespace(), -bytesOf(name)));
    }

    private static long bytesOf(TableName name) {
        return TOMBSTONE_BYTES + Shares.bytesOf(name.toString());
    }

    Tombstones forgetBelow(long horizon) {
        Tombstones kept = this;
        for (Drop drop : byVersion) {
            if (drop.version >= horizon) {
                break;
            }
            Tombstones rest = kept.minus(drop.name);
            kept = new Tombstones(rest.byName, rest.byVersion, drop.version, rest.charges);
        }
        return kept;
    }

    void write(FrameWriter out) throws IOException {
        out.item().number(lastForgotten);
        out.items(
                byVersion,
                (item, drop) -> TableName.write(item, Intact.key(drop.name)).number(drop.version));
    }

    static Tombstones read(FrameReader in) throws IOException {
        Tombstones read = none(in.item().number());
        for (Drop drop : in.items(item -> new Drop(TableName.read(item), item.number()))) {
            read = read.plus(drop.name, drop.version);
        }
        return read;
    }
}
