package io.fedcat.catalog.collections;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.pcollections.TreePMap;

class HashTrieTest {
    private record Twins(HashTrie<Long, Integer> trie, TreePMap<Long, Integer> plain) {}

    /** Values share their branches, so each is checked only after all the others have been made. */
    @Property(tries = 50)
    void everyValueKeepsItsOwnEntriesInAnOrderThatOnlyItsKeysDecide(@ForAll long seed) {
        Random random = new Random(seed);
        List<Twins> values = new ArrayList<>(List.of(new Twins(HashTrie.empty(), TreePMap.empty())));
        HashTrie.Editor<Long, Integer> editor = values.get(0).trie.edit();
        for (int step = 0; step < 300; step++) {
            Twins base = values.get(values.size() - 1);
            TreePMap<Long, Integer> plain = base.plain;
            if (random.nextBoolean()) {
                long key = anyKey(random);
                values.add(
                        random.nextBoolean()
                                ? new Twins(base.trie.plus(key, step), plain.plus(key, step))
                                : new Twins(base.trie.minus(key), plain.minus(key)));
                editor = values.get(values.size() - 1).trie.edit();
                continue;
            }
            for (int change = random.nextInt(10); change > 0; change--) {
                long key = anyKey(random);
                Integer value = random.nextBoolean() ? step : null;
                editor.set(key, value);
                plain = value == null ? plain.minus(key) : plain.plus(key, value);
            }
            values.add(new Twins(editor.build(), plain));
        }

        for (Twins value : values) {
            HashTrie.Editor<Long, Integer> anew =
                    HashTrie.<Long, Integer>empty().edit();
            value.plain.forEach(anew::set);
            assertThat(entriesOf(value.trie)).isEqualTo(entriesOf(anew.build())).hasSize(value.plain.size());
            for (int i = 0; i < 50; i++) {
                long key = anyKey(random);
                assertThat(value.trie.get(key)).isEqualTo(value.plain.get(key));
            }
        }
    }

    /** Three keys share each hash. */
    @Property(tries = 10)
    void aWalkSinceATimeFindsAllThatWasPutSinceAndLittleElse(@ForAll long seed) {
        Random random = new Random(seed);
        List<Long> keys = random.longs(20_000).boxed().toList();
        HashTrie.Editor<Long, Integer> loaded = HashTrie.<Long, Integer>empty().edit(1);
        keys.forEach(key -> loaded.set(key, 1));
        HashTrie<Long, Integer> trie = loaded.build();
        List<Long> changed = new ArrayList<>();
        for (int time = 2; time < 12; time++) {
            changed.add(time % 2 == 0 ? keys.get(time) : random.nextLong());
            trie = trie.plus(changed.get(changed.size() - 1), time, time).minus(keys.get(100 + time));
        }

        List<Long> visited = new ArrayList<>();
        trie.forEachPerhapsPutAfter(1, (key, value) -> visited.add(key));

        assertThat(visited).containsAll(changed).hasSizeLessThan(300).isSortedAccordingTo(HashTrie.order());
        visited.clear();
        trie.forEachPerhapsPutAfter(11, (key, value) -> visited.add(key));
        assertThat(visited).isEmpty();
    }

    private static long anyKey(Random random) {
        long twin = random.nextInt(3);
        return (twin << Integer.SIZE) | (random.nextInt(100) ^ twin);
    }

    private static List<Map.Entry<Long, Integer>> entriesOf(HashTrie<Long, Integer> trie) {
        List<Map.Entry<Long, Integer>> entries = new ArrayList<>();
        trie.forEach((key, value) -> entries.add(Map.entry(key, value)));
        return entries;
    }
}
