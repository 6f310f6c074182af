package io.fedcat.workers.publish;

import io.fedcat.model.table.Table;
import java.util.Optional;

/** Publishes a log's ends and reads no record. Whoever needs the records decodes them. */
record PlainWay(Commits commits) implements Way {
    @Override
    public Progress publish(Table table, Growth growth, boolean withSegments) {
        boolean saved = growth.ranges().isEmpty()
                || commits.publish(table, growth.ranges(), growth.identity(), Optional.empty());
        return new Progress(Progress.resultOf(saved), growth.ranges(), false, false);
    }
}
