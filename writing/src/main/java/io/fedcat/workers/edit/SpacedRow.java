package io.fedcat.workers.edit;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A row of CSV whose fields have lost the spaces around them. The releases below format level 14 read such a row otherwise. */
public final class SpacedRow extends LinkedHashMap<String, @Nullable Object> {
    private static final long serialVersionUID = 1;

    private SpacedRow() {}

    /** An empty row of either kind. */
    public static Map<String, @Nullable Object> newRow(boolean isSpaced) {
        return isSpaced ? new SpacedRow() : new LinkedHashMap<>();
    }
}
