package io.fedcat.harness.torture.checks.model;

import io.fedcat.model.change.Change;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.Seal;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.stream.Stream;

/** A claim that a change needs: its token must be live, and cover this. */
public record Need(long token, TableName table, String source, ClaimKind kind, List<Integer> lanes) {
    public static List<Need> of(Commit commit) {
        return commit.changes().stream().flatMap(Need::of).toList();
    }

    public boolean isCoveredBy(Claim claim) {
        return claim.table().equals(table)
                && claim.source().equals(source)
                && claim.kind() == kind
                && lanes.stream().allMatch(claim.lanes()::contains);
    }

    private static Stream<Need> of(Change change) {
        TableName table = change.table();
        if (change instanceof Publish publish) {
            return Stream.of(
                    new Need(publish.token(), table, publish.source(), ClaimKind.WRITE, lanes(publish.ranges())));
        }
        if (change instanceof Correct correct) {
            return Stream.of(
                    new Need(correct.token(), table, correct.source(), ClaimKind.WRITE, List.of(correct.lane())));
        }
        if (change instanceof Seal seal) {
            return Stream.of(new Need(seal.token(), table, seal.source(), ClaimKind.MOVE, List.of(seal.lane())));
        }
        if (change instanceof Edit edit) {
            return Stream.of(new Need(edit.token(), table, edit.source(), ClaimKind.EDIT, List.of()));
        }
        if (change instanceof Fold fold) {
            return Stream.of(new Need(fold.token(), table, fold.source(), ClaimKind.WRITE, List.of()));
        }
        if (change instanceof HandOff handOff) {
            Need move = new Need(handOff.token(), table, handOff.source(), ClaimKind.MOVE, lanes(handOff.ranges()));
            return handOff.into() instanceof Destination.ToRows rows
                    ? Stream.of(
                            move, new Need(rows.token(), table, rows.source(), ClaimKind.WRITE, lanes(rows.ranges())))
                    : Stream.of(move);
        }
        return Stream.empty();
    }

    private static List<Integer> lanes(List<LaneRange> ranges) {
        return ranges.stream().map(LaneRange::lane).toList();
    }
}
