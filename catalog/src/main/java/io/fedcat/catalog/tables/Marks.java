package io.fedcat.catalog.tables;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.MarkChain;
import io.fedcat.model.table.VectorDelta;
import java.util.Map;
import org.pcollections.TreePMap;

/**
 * How far one source had got when each of its added columns was added: each lane's {@code end} in a log, and its revision
 * in a row store. They are in no cut. Those that readers need are in the source's {@link MarkChain} too, which is smaller
 * but has to be summed: a rule must find any lane of any mark at once, whatever a commit asks.
 *
 * <p>Columns that were added while the source stood still share a mark, which is kept under the id of the first.
 *
 * @param positions how many numbers all the marks hold
 */
public record Marks(TreePMap<Integer, Mark> byFirstColumn, long positions) {
    public static final Marks NONE = new Marks(TreePMap.empty(), 0);

    /** @param columns how many columns share it. It goes with the last of them. */
    public record Mark(LaneVector reached, int columns) {}

    /** A column's mark. It has no lanes if the column was not added later, or if its mark was passed. */
    public LaneVector of(int column) {
        Map.Entry<Integer, Mark> mark = byFirstColumn.floorEntry(column);
        return mark == null ? LaneVector.EMPTY : mark.getValue().reached;
    }

    /** @param column higher than that of any column before */
    public Marks added(int column, LaneVector reached) {
        Map.Entry<Integer, Mark> last = byFirstColumn.floorEntry(column);
        return last != null && last.getValue().reached.equals(reached)
                ? counted(last, 1)
                : plus(column, new Mark(reached, 1));
    }

    public Marks dropped(int column) {
        Map.Entry<Integer, Mark> mark = byFirstColumn.floorEntry(column);
        if (mark == null) {
            return this;
        }
        return mark.getValue().columns == 1 ? minus(mark) : counted(mark, -1);
    }

    /** Without those that every lane of a log has passed. Ends only rise, so the first that must stay ends the search. */
    public Marks notPassedBy(LaneVector start) {
        Marks left = this;
        for (Map.Entry<Integer, Mark> mark : byFirstColumn.entrySet()) {
            if (!start.hasReached(mark.getValue().reached)) {
                break;
            }
            left = left.minus(mark);
        }
        return left;
    }

    private Marks plus(int firstColumn, Mark mark) {
        return new Marks(byFirstColumn.plus(firstColumn, mark), positions + mark.reached.size());
    }

    private Marks minus(Map.Entry<Integer, Mark> mark) {
        return new Marks(
                byFirstColumn.minus(mark.getKey()),
                positions - mark.getValue().reached.size());
    }

    private Marks counted(Map.Entry<Integer, Mark> mark, int more) {
        Mark was = mark.getValue();
        return new Marks(byFirstColumn.plus(mark.getKey(), new Mark(was.reached, was.columns + more)), positions);
    }

    void write(ByteWriter out) {
        out.number(byFirstColumn.size());
        LaneVector previous = LaneVector.EMPTY;
        for (Map.Entry<Integer, Mark> mark : byFirstColumn.entrySet()) {
            out.number(mark.getKey());
            VectorDelta.write(out, previous, mark.getValue().reached);
            out.number(mark.getValue().columns);
            previous = mark.getValue().reached;
        }
    }

    static Marks read(ByteReader in) {
        Marks marks = NONE;
        LaneVector reached = LaneVector.EMPTY;
        for (long left = in.number(); left > 0; left--) {
            int firstColumn = in.upTo(Integer.MAX_VALUE);
            reached = VectorDelta.read(in, reached);
            marks = marks.plus(firstColumn, new Mark(reached, in.upTo(Integer.MAX_VALUE)));
        }
        return marks;
    }
}
