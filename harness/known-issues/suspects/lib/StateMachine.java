import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.Command;
import io.fedcat.model.access.Identity;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import java.lang.reflect.Field;
import java.util.List;

/** Drives the catalog's state machine by itself, for what a test cannot do to a node: flip a bit. */
final class StateMachine {
    /** Takes the bits to flip in the version, and prints what a cut then gives. */
    public static void main(String[] arguments) throws ReflectiveOperationException {
        TableName table = TableName.parse("shop.orders");
        List<ColumnSpec> columns = List.of(new ColumnSpec("id", ColumnType.parse("long"), true));
        List<SourceSpec> sources = List.of(SourceSpec.files("files", "/warehouse"));
        Commit create = Commit.of("test", new CreateTable(table, columns, sources));
        Catalog catalog = Catalog.EMPTY
                .apply(new Command.Tick(0, 0, 600_000))
                .catalog()
                .apply(new Command.Submit(0, new RequestId(0, "create"), 0, create, Identity.ANYONE))
                .catalog();
        Field last = catalog.versions().getClass().getDeclaredField("last");
        last.setAccessible(true);
        last.setLong(catalog.versions(), last.getLong(catalog.versions()) ^ Long.parseLong(arguments[0]));
        try {
            System.out.println("version " + catalog.cut(List.of(table)).version());
        } catch (RuntimeException failure) {
            System.out.println("error: " + failure.getMessage());
        }
    }
}
