package io.fedcat.stores.hold;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Seeded histories of one log, whose tables are each of another catalog. They join, move on, keep records, permit and trim, and are frozen or
 * killed at any call to a board. No record may go that a table needs, and in the end all others must.
 */
class MovingBoardsTest {
    private static final int SEEDS = Integer.getInteger("seeds", 250);

    enum Trouble {
        /** Operators permit trimming without looking, and brokers often deny that the log has its own boards. */
        LAGGING_BROKERS,
        /** Some tables know only the log's own boards, as 9929a886 does, or a login without the right. */
        EARLIER_RELEASE,
        /** Operators then confirm only a list that has every table. */
        LOST_SHARED_BOARDS
    }

    @ParameterizedTest
    @EnumSource
    void nothingIsTrimmedThatATableNeeds(Trouble trouble) {
        int trimmedAmidFaults = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            History history =
                    new History(trouble, new Random(31L * seed + trouble.name().length()));
            assertThatCode(history::play).as("seed %d", seed).doesNotThrowAnyException();
            trimmedAmidFaults += history.logStart > 0 ? 1 : 0;
            assertThatCode(history::settle).as("the end of seed %d", seed).doesNotThrowAnyException();
        }
        assertThat(trimmedAmidFaults).isGreaterThan(SEEDS / 10);
    }

    private static final class History implements MovingBoards.Shared {
        private final Trouble trouble;
        private final Random dice;
        private final Turns turns;
        private final MemoryBoard sharedHolds = new MemoryBoard(false);
        private final MemoryBoard sharedRoster = new MemoryBoard(false);
        private final MemoryBoard ownHolds = new MemoryBoard(true);
        private final MemoryBoard ownRoster = new MemoryBoard(false);
        private final List<Reader> readers;
        private boolean hasOwn;
        private boolean wasSwept;
        private boolean isSettling;
        private long logStart;

        History(Trouble trouble, Random dice) {
            this.trouble = trouble;
            this.dice = dice;
            this.turns = new Turns(dice);
            this.readers = IntStream.range(0, 4).mapToObj(Reader::new).toList();
        }

        void play() {
            List<Runnable> processes = new ArrayList<>();
            readers.forEach(reader -> processes.add(() -> repeat(14, reader::act, reader::restart)));
            processes.add(() -> repeat(trouble == Trouble.LAGGING_BROKERS ? 2 : 40, this::tend, () -> {}));
            turns.run(processes);
        }

        void settle() {
            isSettling = true;
            readers.forEach(Reader::restart);
            readers.forEach(Reader::join);
            for (Reader reader : readers) {
                reader.holds().keepMarks().discardKept(reader.table, reader.version);
                reader.keptFrom = Long.MAX_VALUE;
                reader.needs = 1000;
                reader.move();
            }
            readers.get(0).permit();
            readers.get(0).trim();
            assertThat(logStart).isEqualTo(1000);
            assertThat(MovingBoards.haveCargo(sharedHolds.notes) || MovingBoards.haveCargo(sharedRoster.notes))
                    .isFalse();
        }

        private void repeat(int times, Runnable work, Runnable restart) {
            for (int i = 0; i < times; i++) {
                try {
                    work.run();
                } catch (Turns.Kill | MissingDataException e) {
                    restart.run();
                }
            }
        }

        private void tend() {
            for (int i = dice.nextInt(10); i >= 0; i--) {
                turns.step();
            }
            if (trouble == Trouble.LOST_SHARED_BOARDS && dice.nextInt(10) == 0) {
                sharedHolds.notes.clear();
                sharedRoster.notes.clear();
                readers.forEach(reader -> reader.keptFrom = Long.MAX_VALUE);
            } else if (dice.nextInt(4) == 0) {
                wasSwept |= process().areOwn();
            }
        }

        private MovingBoards process() {
            return new MovingBoards(this, new MovingBoards.Own() {
                @Override
                public boolean exist() {
                    turns.step();
                    return hasOwn && (isSettling || trouble != Trouble.LAGGING_BROKERS || dice.nextInt(3) == 0);
                }

                @Override
                public void create() {
                    turns.step();
                    hasOwn = true;
                }

                @Override
                public Board holds() {
                    return ownHolds;
                }

                @Override
                public Board roster() {
                    return ownRoster;
                }
            });
        }

        @Override
        public Board holds() {
            return sharedHolds;
        }

        @Override
        public Board roster() {
            return sharedRoster;
        }

        @Override
        public void postIfMade(String name) {
            sharedHolds.post(name, new byte[0]);
            sharedRoster.post(name, new byte[0]);
        }

        private final class Reader {
            final CatalogId catalog;
            final TableName table;
            final boolean trims;
            final boolean isEarlier;
            MovingHolds process;
            boolean hasJoined;
            long version = 1;
            long needs;
            long keptFrom = Long.MAX_VALUE;

            /** How many turns it sits out, so that tables come both before and after the log's own boards. */
            int late = dice.nextInt(6);

            Reader(int number) {
                catalog = new CatalogId(number + 1);
                table = TableName.parse("test.t" + number);
                trims = number < 2;
                isEarlier = trouble == Trouble.EARLIER_RELEASE && number == 1;
                process = new MovingHolds(process(), catalog);
            }

            void restart() {
                process = new MovingHolds(process(), catalog);
            }

            void act() {
                int choice = dice.nextInt(10);
                if (late-- > 0) {
                    IntStream.range(0, 8).forEach(step -> turns.step());
                } else if (!hasJoined || choice == 0) {
                    restart();
                    join();
                } else if (choice == 1) {
                    holds().keepMarks().keepUncopied(table, version, LaneVector.of(needs));
                    keptFrom = trouble == Trouble.LOST_SHARED_BOARDS ? keptFrom : Math.min(keptFrom, needs);
                } else if (trims && choice < 4) {
                    permit();
                } else {
                    needs += 1 + dice.nextInt(9);
                    move();
                    if (trims) {
                        trim();
                    }
                }
            }

            void join() {
                long floor = 0;
                if (isEarlier) {
                    turns.step();
                    hasOwn = true;
                    floor = holds().take(table, 1, 1).get(0);
                } else if (trims || !joinShared()) {
                    floor = process.takeOwn(table, 1, 1, hasJoined && !trims && hasOwn)
                            .get(0);
                }
                needs = hasJoined ? needs : Math.max(floor, logStart);
                hasJoined = true;
            }

            /** As a batch does, or else by itself. */
            private boolean joinShared() {
                if (MovingBoards.areForwarded(sharedHolds.read())) {
                    return false;
                }
                if (dice.nextBoolean()
                        && sharedHolds.read().isEmpty()
                        && sharedRoster.read().isEmpty()) {
                    FirstHold first = new FirstHold(catalog, table, 1);
                    sharedRoster.post(first.entry().getKey(), first.entry().getValue());
                    sharedHolds.post(first.hold().getKey(), first.hold().getValue());
                    Map<String, byte[]> holds = sharedHolds.read();
                    if (!process.boards().own().exist()
                            && !MovingBoards.areForwarded(holds)
                            && first.isAmong(holds, sharedRoster.notes)) {
                        return true;
                    }
                }
                return process.takeShared(table, 1);
            }

            Holds holds() {
                return isEarlier ? new Holds(ownHolds, ownRoster, catalog) : process.present();
            }

            void move() {
                LaneVector start = LaneVector.of(needs);
                holds().move(table, ++version, start, new LaneBounds(start, start, LaneVector.EMPTY));
            }

            /** An earlier release's trim comes a retention after it made the boards, and so after a sweep. */
            void permit() {
                (isEarlier ? holds() : process.forTrimming())
                        .permitTrimming(listed -> (trouble != Trouble.LOST_SHARED_BOARDS && (!isEarlier || wasSwept))
                                || readers.stream()
                                        .allMatch(reader -> !reader.hasJoined
                                                || listed.contains(new Holder(reader.catalog, reader.table))));
            }

            void trim() {
                long below = (isEarlier ? holds() : process.forTrimming())
                        .trimmable(LaneVector.of(needs))
                        .get(0);
                turns.step();
                logStart = Math.max(logStart, below);
                for (Reader reader : readers) {
                    assertThat(!reader.hasJoined || logStart <= Math.min(reader.needs, reader.keptFrom))
                            .as("%s still has what it needs", reader.table)
                            .isTrue();
                }
            }
        }

        private final class MemoryBoard implements Board {
            final Map<String, byte[]> notes = new LinkedHashMap<>();
            private final boolean mustBeMade;

            MemoryBoard(boolean mustBeMade) {
                this.mustBeMade = mustBeMade;
            }

            @Override
            public Map<String, byte[]> read() {
                step();
                return new LinkedHashMap<>(notes);
            }

            @Override
            public void post(String name, byte[] note) {
                step();
                notes.put(name, note);
            }

            @Override
            public void remove(Collection<String> names) {
                step();
                notes.keySet().removeAll(names);
            }

            private void step() {
                turns.step();
                if (mustBeMade && !hasOwn) {
                    throw new MissingDataException("it is gone");
                }
            }
        }
    }
}
