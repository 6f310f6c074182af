import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.Command;
import io.fedcat.model.access.Identity;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Drives the catalog's state machine by itself, for what a test cannot do to a node: wait for days, or flip a bit. */
final class StateMachine {
    private static final TableName TABLE = TableName.parse("shop.orders");
    private static Catalog catalog = Catalog.EMPTY;

    /** Takes "drop DAYS" or "flip BITS", and prints what the catalog then says of the table. */
    public static void main(String[] arguments) throws IllegalAccessException {
        int amount = Integer.parseInt(arguments[1]);
        tick(0);
        List<ColumnSpec> columns = List.of(new ColumnSpec("id", ColumnType.parse("long"), true));
        save(new CreateTable(TABLE, columns, List.of(SourceSpec.files("files", "/warehouse"))));
        boolean drops = arguments[0].equals("drop");
        if (drops) {
            save(new DropTable(TABLE, catalog.version()));
            for (int hour = 0; hour < 24 * amount; hour++) {
                tick(Duration.ofHours(1).toMillis());
            }
        } else {
            // A table that keeps changing is kept as objects.
            for (int n = 0; n < 100; n++) {
                String name = n == 0 ? "_warehouse" : "c" + n;
                save(new Alter(TABLE, catalog.version(), List.of(new SchemaEdit.Add(name, ColumnType.parse("long")))));
            }
            flip(catalog, amount, Collections.newSetFromMap(new IdentityHashMap<>()));
            // This drops what was decoded before the flip.
            System.gc();
        }
        try {
            System.out.println(drops ? catalog.retention(TABLE) : catalog.cut(List.of(TABLE)));
        } catch (RuntimeException failure) {
            System.out.println("error: " + failure.getMessage());
        }
    }

    private static void tick(long elapsedMs) {
        catalog = catalog.apply(new Command.Tick(catalog.clockMs() + elapsedMs, catalog.version(), 600_000)).catalog();
    }

    private static void save(Change change) {
        RequestId id = new RequestId(catalog.clockMs(), "n" + catalog.version());
        catalog = catalog.apply(new Command.Submit(catalog.clockMs(), id, 0, Commit.of("test", change), Identity.ANYONE)).catalog();
    }

    /** Flips those bits of a letter in a column's name, wherever the object holds it. */
    private static void flip(Object object, int bits, Set<Object> seen) throws IllegalAccessException {
        if (object == null || object instanceof Class || !seen.add(object)) {
            return;
        }
        if (object instanceof byte[] bytes) {
            int at = new String(bytes, ISO_8859_1).indexOf("_warehouse");
            if (at >= 0) {
                bytes[at + 1] ^= (byte) bits;
            }
        } else if (object instanceof List<?> list && list.getClass().getModule().isNamed()) {
            flip(list.toArray(), bits, seen);
        } else if (object instanceof Object[] items) {
            for (Object item : items) {
                flip(item, bits, seen);
            }
        }
        for (Class<?> type = object.getClass(); type != null; type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive() && field.trySetAccessible()) {
                    flip(field.get(object), bits, seen);
                }
            }
        }
    }
}
