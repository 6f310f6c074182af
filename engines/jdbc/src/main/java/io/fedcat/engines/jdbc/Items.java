package io.fedcat.engines.jdbc;

import java.sql.Array;
import java.sql.SQLException;
import java.util.List;

/** An {@link Array} that holds its items. */
final class Items {
    private static final Facade<Array> FACADE = new Facade<>(Array.class, Items.class);

    private final List<?> items;
    private final int baseType;
    private final String baseTypeName;

    private Items(List<?> items, int baseType, String baseTypeName) {
        this.items = items;
        this.baseType = baseType;
        this.baseTypeName = baseTypeName;
    }

    static Array of(List<?> items, Array arrow) throws SQLException {
        return FACADE.over(new Items(items, arrow.getBaseType(), arrow.getBaseTypeName()), Facade.UNSUPPORTED);
    }

    public Object getArray() {
        return items.toArray();
    }

    public int getBaseType() {
        return baseType;
    }

    public String getBaseTypeName() {
        return baseTypeName;
    }

    public void free() {}
}
