package io.fedcat.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.CachedCatalog;
import io.fedcat.catalog.CachedTable;
import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.CatalogChanges;
import io.fedcat.catalog.Command;
import io.fedcat.catalog.Step;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.TableName;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Set;

/** A cache of every table that there has been, which sees only the changes of each few commands, and must never differ. */
final class ReadReplica {
    private final Set<TableName> names = new HashSet<>();
    private CachedCatalog cached = start();
    private CatalogChanges changes = new CatalogChanges(Catalog.EMPTY);
    private int commands;

    void follow(Command command, Step step) {
        changes.add(command, step);
        // This makes entries of one, two and four commands.
        if (Integer.bitCount(++commands % 7 + 1) == 1) {
            cached = CatalogChanges.apply(cached, new ByteReader(changes.encode()), names::add);
            changes = new CatalogChanges(step.catalog());
            compareWith(step.catalog());
        }
    }

    private void compareWith(Catalog whole) {
        assertThat(cached.clock()).isEqualTo(whole.clock());
        for (TableName name : names) {
            if (!cached.covers(name)) {
                ByteWriter out = new ByteWriter();
                CachedTable.write(out, whole, name);
                cached = cached.with(name, CachedTable.read(new ByteReader(out.toArray()), name));
            }
            assertThat(cached.find(name)).isEqualTo(whole.find(name));
        }
    }

    private static CachedCatalog start() {
        try {
            ByteArrayOutputStream out = new ByteArrayOutputStream();
            CachedCatalog.write(Catalog.EMPTY, out);
            return CachedCatalog.read(new ByteArrayInputStream(out.toByteArray()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
