package io.fedcat.harness.simulation.model;

/**
 * A column of the model. The first letter of its names gives its type.
 *
 * @param serial no other column has it, even after a restore
 * @param firstName its name when it was added, which a log uses as its key
 */
public record Column(int serial, String name, String firstName) {
    /** The column beside the key that always stays, and is never null. Each write gives it a value of its own. */
    public static final Column STATUS = new Column(0, "status", "status");

    public static final String KEY = "id";

    /** The model keeps its values as JSON text, which every writer takes. Fields that are added later stay null. */
    public static final String NESTED = "list<struct<a:long,m:map<string,int>>>";

    /** By which a keyed table orders its records. */
    public static final String ORDER = "iorder";

    /** As it is added. */
    public static String typeOf(String name) {
        return switch (name.charAt(0)) {
            case 'i' -> "int";
            case 'f' -> "float";
            case 'n' -> NESTED;
            default -> "string";
        };
    }

    /** A value that fits the column before and after any widening, and that no other number gives. */
    Object valueFor(long number) {
        return switch (typeOf(name)) {
            case "int" -> Long.valueOf(number);
            case "float" -> Double.valueOf(number / 4.0);
            case NESTED -> "[{\"a\":%s,\"m\":{\"z\":1,\"b\":null}},null,{\"a\":null,\"m\":{}}]".formatted(number);
            default -> "v" + number;
        };
    }
}
