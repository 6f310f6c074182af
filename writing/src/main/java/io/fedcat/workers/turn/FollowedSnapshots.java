package io.fedcat.workers.turn;

import io.fedcat.model.change.Change;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.Publish;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.util.List;
import java.util.Optional;

/** Each snapshot of a followed table gives its follower a new schema id. Work that was done again for each would starve beside a busy owner. */
final class FollowedSnapshots {
    private FollowedSnapshots() {}

    /** The same changes under the present id, if nothing else of the definition that they depend on has changed. */
    static Optional<List<Change>> carryOver(List<? extends Change> changes, Table read, Table now) {
        long id = now.schema().id();
        List<Change> carried = changes.stream().map(change -> under(id, change)).toList();
        return now.sources().stream().anyMatch(Source::showsAttachedTable)
                        && ownDefinitionOf(read).equals(ownDefinitionOf(now))
                        && !carried.equals(changes)
                ? Optional.of(carried)
                : Optional.empty();
    }

    private static Change under(long schemaId, Change change) {
        if (change instanceof Publish publish) {
            return new Publish(
                    publish.table(), publish.source(), publish.token(), schemaId, publish.ranges(), publish.identity());
        }
        return change instanceof Edit edit ? edit.under(schemaId) : change;
    }

    /** A source that was attached again has all its fields anew. */
    private static List<?> ownDefinitionOf(Table table) {
        return List.of(
                table.id(),
                table.restoredAt(),
                new Schema(
                        0,
                        table.schema().columns(),
                        table.schema().upsert(),
                        table.schema().layout()),
                table.sources().stream()
                        .filter(source -> !source.showsAttachedTable())
                        .map(source -> List.of(source.name(), source.location(), source.mapping(), source.setsAside()))
                        .toList());
    }
}
