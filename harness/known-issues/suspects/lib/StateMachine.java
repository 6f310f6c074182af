import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.Command;
import io.fedcat.model.access.Identity;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Drives the catalog's state machine by itself, for what a test cannot do to a node: flip a bit. */
final class StateMachine {
    private static final TableName TABLE = TableName.parse("shop.orders");
    private static final long EXPIRY_MS = 77_777;
    private static Catalog catalog = Catalog.EMPTY;

    /** Takes the bits to flip in a claim's expiry, and prints what the catalog then says of the claim. */
    public static void main(String[] arguments) throws IllegalAccessException {
        catalog = catalog.apply(new Command.Tick(0, 0, 600_000)).catalog();
        List<ColumnSpec> columns = List.of(new ColumnSpec("id", ColumnType.parse("long"), true));
        List<SourceSpec> sources = List.of(SourceSpec.files("files", "/warehouse"));
        submit("create", Commit.of("test", new CreateTable(TABLE, columns, sources)));
        submit("claim", new AcquireClaim(TABLE, "files", ClaimKind.WRITE, LaneSet.NONE, "test", EXPIRY_MS, false));
        flip(catalog, Integer.parseInt(arguments[0]), Collections.newSetFromMap(new IdentityHashMap<>()));
        try {
            System.out.println(catalog.claims(TABLE));
        } catch (RuntimeException failure) {
            System.out.println("error: " + failure.getMessage());
        }
    }

    private static void submit(String nonce, Request<?> request) {
        Command command = new Command.Submit(0, new RequestId(0, nonce), 0, request, Identity.ANYONE);
        catalog = catalog.apply(command).catalog();
    }

    private static void flip(Object object, int bits, Set<Object> seen) throws IllegalAccessException {
        if (object == null || object instanceof Class || !seen.add(object)) {
            return;
        }
        if (object instanceof long[] numbers) {
            Arrays.setAll(numbers, i -> numbers[i] == EXPIRY_MS ? numbers[i] ^ bits : numbers[i]);
        } else if (object instanceof Object[] items) {
            for (Object item : items) {
                flip(item, bits, seen);
            }
        }
        for (Field field : object.getClass().getDeclaredFields()) {
            if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive() && field.trySetAccessible()) {
                flip(field.get(object), bits, seen);
            }
        }
    }
}
