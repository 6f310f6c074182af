package io.fedcat.model.request;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.Publish;
import java.util.List;

/**
 * Changes to one or more tables that apply together, as one new version, or not at all.
 *
 * @param author who made them, for the tables' history
 */
public record Commit(String author, List<Change> changes) implements Request<Receipt.Committed> {
    public Commit {
        Limits.text("an author", author);
        changes = Limits.some("changes", changes, Limits.CHANGES_PER_COMMIT);
        long ranges = 0;
        for (Change change : changes) {
            ranges += rangesIn(change);
        }
        Limits.atMost("ranges in a commit", ranges, Limits.RANGES_PER_COMMIT);
    }

    public static Commit of(String author, Change... changes) {
        return new Commit(author, List.of(changes));
    }

    @Override
    public boolean byMover() {
        return changes.get(0) instanceof HandOff;
    }

    @Override
    public FormatLevel level() {
        FormatLevel needed = FormatLevel.OLDEST;
        for (int i = 0; i < changes.size(); i++) {
            needed = needed.max(changes.get(i).level());
        }
        return needed;
    }

    @Override
    public FormatLevel levelToEnter() {
        FormatLevel needed = level();
        for (int i = 0; i < changes.size(); i++) {
            needed = needed.max(changes.get(i).levelOfTexts());
        }
        return needed;
    }

    private static int rangesIn(Change change) {
        if (change instanceof HandOff handOff) {
            return handOff.ranges().size()
                    + (handOff.into() instanceof Destination.ToRows rows
                            ? rows.ranges().size()
                            : 0);
        }
        return change instanceof Publish publish ? publish.ranges().size() : 0;
    }
}
