package io.fedcat.harness.torture.faults;

import io.fedcat.local.LocalNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Picks the voters that a fault hits. The leader is hit at least half the time, as that is where the harm is.
 *
 * @param founders how many voters there are between episodes
 */
record Victims(Operator operator, int founders) {
    private record BadDisk(int number) {}

    /** The most voters that are still a minority. */
    int minority() {
        return founders / 2;
    }

    /** All the voters, in the order in which they are to be hit. */
    List<LocalNode> inOrder(Episode episode) {
        List<LocalNode> voters = new ArrayList<>(operator.voters());
        Collections.shuffle(voters, episode.random());
        if (episode.random().nextBoolean() && voters.remove(operator.leader())) {
            voters.add(0, operator.leader());
        }
        return voters;
    }

    /** That many voters whose processes no other fault has, or none. */
    Optional<List<LocalNode>> take(Episode episode, int count) {
        List<LocalNode> free =
                inOrder(episode).stream().filter(episode::isFree).limit(count).toList();
        if (free.size() < count || count == 0) {
            return Optional.empty();
        }
        free.forEach(episode::take);
        return Optional.of(free);
    }

    Optional<LocalNode> takeOne(Episode episode) {
        return take(episode, 1).map(nodes -> nodes.get(0));
    }

    /** A voter whose disk may go bad: at most a minority of the disks are bad at once. */
    Optional<LocalNode> takeDisk(Episode episode) {
        return IntStream.range(0, minority()).anyMatch(number -> episode.take(new BadDisk(number)))
                ? takeOne(episode)
                : Optional.empty();
    }
}
