package io.fedcat.stores.cached;

import io.fedcat.data.row.FieldLook;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.dead.DeadSet;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of a log that a cached file's writer passed over, since it could not decode them. They are live in an earlier cut, and in all
 * cuts if the commit that was to kill them failed. So the file serves only cuts in which they are dead. A position that never had a row,
 * such as a transaction's marker, is no omission.
 *
 * @param known false for a file whose writer did not say
 * @param unread the paths of the fields that it passed over, since no column read them. It is empty if the writer did not look. Only a
 *     {@link Voucher} stores them.
 */
public record Omissions(boolean known, DeadSet records, Optional<Set<String>> unread) {
    public static final Omissions NONE = new Omissions(true, DeadSet.NONE);
    static final Omissions UNKNOWN = new Omissions(false, DeadSet.NONE);

    private Omissions(boolean known, DeadSet records) {
        this(known, records, Optional.of(Set.of()));
    }

    /** Notes the records that readers pass over. Any number of threads may read. */
    public static final class Watch {
        private final DeadSet.Builder records = new DeadSet.Builder();
        private @Nullable FieldLook look;

        /** The same columns, with the same treatment of records that cannot be decoded. */
        public synchronized Projection over(Projection columns) {
            look = columns.look();
            return columns.kind() != SourceKind.LOG
                    ? columns
                    : columns.asking((lane, position, why, raw) -> {
                        boolean passes = columns.undecodable().passesOver(lane, position, why, raw);
                        if (passes) {
                            note(new Origin(columns.source(), lane, position));
                        }
                        return passes;
                    });
        }

        /** Call it after the reading. */
        public synchronized Omissions seen() {
            return new Omissions(true, records.build(), look == null ? NONE.unread : look.unread());
        }

        private synchronized void note(Origin record) {
            records.add(record);
        }
    }

    public Omissions plus(Omissions others) {
        return new Omissions(
                known && others.known,
                records.plus(others.records),
                unread.flatMap(own -> others.unread.map(theirs -> Stream.concat(own.stream(), theirs.stream())
                        .distinct()
                        .sorted()
                        .limit(NewFields.MOST_NAMED)
                        .collect(Collectors.toUnmodifiableSet()))));
    }

    Omissions withUnread(Optional<Set<String>> paths) {
        return new Omissions(known, records, paths);
    }

    public Omissions within(List<LaneRange> ranges) {
        return records.isEmpty() ? this : new Omissions(known, records.within(ranges), unread);
    }

    /** A file with a row for each of its positions omits nothing, whoever wrote it. */
    Omissions given(long rows, long positions) {
        return !known && rows == positions ? NONE : this;
    }

    /** Whether the cut shows none of them in these ranges. It asks for the cut's dead rows only if it must. */
    public boolean areDeadIn(Supplier<DeadSet> dead, Source source, List<LaneRange> ranges) {
        return source.kind() != SourceKind.LOG
                || (known
                        && (records.isEmpty()
                                || records.minus(dead.get()).within(ranges).isEmpty()));
    }

    public ByteWriter write(ByteWriter out) {
        return out.flag(known).bytes(records.encode());
    }

    public static Omissions read(ByteReader in) {
        try {
            return new Omissions(in.flag(), DeadSet.decode(in.bytes()));
        } catch (IOException malformed) {
            return UNKNOWN;
        }
    }
}
