package io.fedcat.catalog.simulation;

import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.Seal;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Changes that pass the model's checks of form, and otherwise hold anything at all. */
final class Nonsense {
    private static final List<Long> NUMBERS = List.of(0L, 1L, 2L, 3L, (long) Integer.MAX_VALUE, Long.MAX_VALUE);

    private final Dice dice;
    private final Table table;
    private final List<Claim> claims;

    Nonsense(Dice dice, Table table, List<Claim> claims) {
        this.dice = dice;
        this.table = table;
        this.claims = claims;
    }

    Change change() {
        TableName name = table.name();
        Optional<Claim> claim = dice.anyOf(claims);
        String source =
                claim.map(Claim::source).filter(claimed -> !dice.oneIn(5)).orElseGet(this::source);
        long token = claim.map(Claim::token).orElse(-1L);
        long schemaId = dice.oneIn(3) ? -number() + number() : table.schema().id();
        String file = FileToken.prefix(token) + dice.below(2);
        Destination into = dice.pick(List.of(
                new Destination.Nowhere(),
                new Destination.ToFiles(source(), file, number()),
                new Destination.ToRows(source(), token - dice.below(2), ranges())));
        return dice.pick(List.of(
                new Publish(name, source, token, schemaId, ranges()),
                new HandOff(name, source, token, schemaId, ranges(), into),
                new Correct(name, source, token, schemaId, lane(), -number() + number(), number(), List.of(number())),
                new Seal(name, source, token, lane(), number()),
                new Fold(
                        name,
                        source,
                        token,
                        schemaId,
                        dice.oneIn(2) ? null : -number(),
                        List.of(file, file),
                        -number(),
                        file),
                new Alter(
                        name,
                        schemaId,
                        List.of(new SchemaEdit.Remap("a", source, dice.pick(List.of("c", "C", "")) + number()))),
                new AddLanes(name, schemaId, source, lane() - 1, LaneVector.of(number())),
                new DetachSource(name, schemaId, source),
                new DropTable(name, schemaId)));
    }

    private List<LaneRange> ranges() {
        return Stream.generate(() -> new LaneRange(lane(), number(), number(), number()))
                .limit(1 + dice.below(2))
                .toList();
    }

    private String source() {
        return dice.pick(List.of("log", "rows", "files", "missing"));
    }

    private int lane() {
        return dice.pick(List.of(0, 0, 0, 1, 2, Integer.MAX_VALUE));
    }

    private long number() {
        return dice.pick(NUMBERS);
    }
}
