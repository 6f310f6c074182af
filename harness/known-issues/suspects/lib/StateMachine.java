import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.Command;
import io.fedcat.catalog.budget.Capacity;
import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Identity;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.TableName;
import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Drives the catalog's state machine by itself, for what a test cannot do to a node in a minute. */
final class StateMachine {
    private static final long NO_LIMIT = Capacity.NO_LIMIT;

    private static Catalog catalog = Catalog.EMPTY
            .apply(new Command.Tick(
                    0, 0, 600_000, NO_LIMIT, CatalogId.NONE, new Capacity(NO_LIMIT, 16 << 20, NO_LIMIT, NO_LIMIT)))
            .catalog();

    public static void main(String[] arguments) throws ReflectiveOperationException {
        int number = Integer.parseInt(arguments[1]);
        System.out.println(arguments[0].equals("flip") ? flip(number) : collide(number != 0));
    }

    /** Flips these bits of the version, and says what a cut then gives. */
    private static String flip(int bits) throws ReflectiveOperationException {
        TableName table = TableName.parse("shop.orders");
        List<ColumnSpec> columns = List.of(new ColumnSpec("id", ColumnType.parse("long"), true));
        List<SourceSpec> sources = List.of(SourceSpec.files("files", "/warehouse"));
        apply(command(Identity.ANYONE, "create", Commit.of("test", new CreateTable(table, columns, sources))));
        Field last = catalog.versions().getClass().getDeclaredField("last");
        last.setAccessible(true);
        last.setLong(catalog.versions(), last.getLong(catalog.versions()) ^ bits);
        try {
            return "version " + catalog.cut(List.of(table)).version();
        } catch (RuntimeException failure) {
            return "error: " + failure.getMessage();
        }
    }

    /** Gives the answer to a new request after another principal's flood. It chooses both ids, which takes 2^16 hashes, not 2^32. */
    private static String collide(boolean sendsTheTwin) {
        Identity ana = new Identity("ana", List.of(), "");
        Identity mallory = new Identity("mallory", List.of(), "");
        apply(command(
                Identity.OPERATOR,
                "grants",
                ChangeAccess.addGrants(
                        new Grant("ana", Privilege.WRITE, new Scope("shop")),
                        new Grant("mallory", Privilege.WRITE, new Scope("sandbox")))));
        Request<?> small = new RenewClaims(List.of(0L));
        Map<Integer, String> byHash = new HashMap<>();
        String id = null;
        String twin = null;
        for (int i = 0; twin == null; i++) {
            id = "n" + i;
            twin = byHash.put(Long.hashCode(command(ana, id, small).digest()), id);
        }
        if (sendsTheTwin) {
            apply(command(mallory, twin, small));
        }
        Request<?> large = new RenewClaims(
                LongStream.range(-RenewClaims.MAX_TOKENS, 0).boxed().toList());
        for (int i = 0; i < 300; i++) {
            apply(command(mallory, "flood" + i, large));
        }
        return String.valueOf(apply(command(ana, id, small)));
    }

    private static Command.Submit command(Identity sender, String nonce, Request<?> request) {
        return new Command.Submit(0, new RequestId(0, nonce), 0, request, sender);
    }

    private static Answer apply(Command command) {
        var step = catalog.apply(command);
        catalog = step.catalog();
        return step.answer();
    }
}
