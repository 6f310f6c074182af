package io.fedcat.stores.core;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Origin;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.dead.OriginRuns;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Guesses which of many files have some origins. A lane's positions mostly rise from file to file, so each file that is opened tells on
 * which side of it the others lie. A wrong guess costs only time.
 */
final class Bisection {
    /** The files, by their places, among which an origin is still expected. */
    private static final class Quest {
        final Origin origin;
        final DeadSet alone;
        int from;
        int to;

        Quest(Origin origin, int files) {
            DeadSet.Builder one = new DeadSet.Builder();
            one.add(origin);
            this.origin = origin;
            this.alone = one.build();
            this.to = files;
        }
    }

    private final List<DataFile> files;
    private final List<Quest> quests = new ArrayList<>();
    private final BitSet tried = new BitSet();

    Bisection(List<DataFile> suspects, DeadSet wanted) {
        this.files = suspects.stream()
                .sorted(Comparator.comparingLong(Bisection::lastPositionIn))
                .toList();
        wanted.forEach(origin -> quests.add(new Quest(origin, files.size())));
    }

    DataFile at(int place) {
        return files.get(place);
    }

    /** The places of up to so many files to open next. There are none once it has no guess left. */
    List<Integer> next(int most, DeadSet wanted) {
        quests.removeIf(quest -> !wanted.contains(quest.origin));
        Set<Integer> places = new LinkedHashSet<>();
        int each = Math.max(1, most / Math.max(1, quests.size()));
        for (int i = 0; i < quests.size() && places.size() < most; i++) {
            Quest quest = quests.get(i);
            while (quest.from < quest.to && !isOpen(quest, quest.from)) {
                quest.from++;
            }
            for (int part = 1; part <= each && quest.from < quest.to; part++) {
                int place = quest.from + (int) ((long) (quest.to - quest.from) * part / (each + 1));
                while (!isOpen(quest, place)) {
                    place--;
                }
                places.add(place);
            }
        }
        places.forEach(tried::set);
        return List.copyOf(places);
    }

    void learn(int place, OriginRuns runs) {
        for (Quest quest : quests) {
            int side = quest.from <= place && place < quest.to ? runs.sideOf(quest.origin) : 0;
            quest.from = side > 0 ? place + 1 : quest.from;
            quest.to = side < 0 ? place : quest.to;
        }
    }

    private boolean isOpen(Quest quest, int place) {
        return !tried.get(place) && quest.alone.mayBeIn(files.get(place));
    }

    private static long lastPositionIn(DataFile file) {
        DataFile.Range positions = file.rangeOf(DataFile.ORIGIN_POSITION);
        return positions == null ? 0 : (Long) positions.most();
    }
}
