package io.fedcat.catalog.simulation;

import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the writers share. */
final class World {
    final Replicas replicas = new Replicas();
    final ClaimBook claims = new ClaimBook(replicas);
    final Past past = new Past(replicas);
    final Stores stores = new Stores();

    private final Map<TableName, Truth> truths = new HashMap<>();
    private final Map<String, Long> exposedAt = new HashMap<>();

    Truth truth(TableName name) {
        return truths.computeIfAbsent(name, unused -> new Truth());
    }

    void forget(TableName name) {
        truths.remove(name);
    }

    /** Notes that the rows of a store may read differently from this version on. */
    void exposed(Source source) {
        exposedAt.put(source.location(), replicas.catalog().version());
    }

    /** Whether nothing has happened to the source that excuses refusing work done under that schema. */
    boolean isUndisturbed(Table now, Source source, long schemaId) {
        return now.sources().stream().anyMatch(attached -> attached.location().equals(source.location()))
                && exposedAt.getOrDefault(source.location(), 0L) <= schemaId;
    }

    /** The cut that a writer works from. A careless one reads new bounds under a schema that it has kept. */
    Table cutFor(Dice dice, Table now) {
        if (!dice.oneIn(4)) {
            return now;
        }
        List<Table> values = past.valuesOf(now);
        Table old = dice.pick(values.subList(Math.max(0, values.size() - 15), values.size()));
        List<Source> sources = new ArrayList<>();
        for (Source kept : old.sources()) {
            now.find(kept.name())
                    .filter(current -> current.location().equals(kept.location()))
                    .ifPresent(current -> sources.add(kept.with(current.bounds())));
        }
        return new Table(now.name(), now.id(), now.changedAt(), old.schema(), sources);
    }

    /** Whether this is a cut as the catalog serves it now, so that work from it deserves to be saved. */
    boolean isFresh(Table cut) {
        return cut.equals(replicas.catalog().find(cut.name()));
    }
}
