package io.fedcat.catalog.collections;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.pcollections.TreePMap;

class PackedMapTest {
    private static final int KEYS = 150;

    private record Twins(PackedMap packed, TreePMap<Integer, String> plain) {}

    /** Values share their arrays, so each is checked only after all the others have been made from it. */
    @Property(tries = 50)
    void everyValueKeepsItsOwnEntriesWhateverIsMadeFromIt(@ForAll long seed) {
        Random random = new Random(seed);
        List<Twins> values = new ArrayList<>(List.of(new Twins(PackedMap.empty(), TreePMap.empty())));
        for (int step = 0; step < 200; step++) {
            int back = random.nextInt(4) == 0 ? random.nextInt(Math.min(3, values.size())) : 0;
            Twins base = values.get(values.size() - 1 - back);
            int key = random.nextInt(KEYS);
            if (!base.plain.containsKey(key)) {
                PackedMap packed = random.nextInt(30) == 0 ? restored(base.packed) : base.packed;
                values.add(new Twins(
                        packed.plus(bytes(key), new ByteWriter().raw(bytes(step))), base.plain.plus(key, "" + step)));
            }
        }

        for (Twins value : values) {
            for (int key = 0; key < KEYS; key++) {
                byte[] found = value.packed.get(bytes(key));
                assertThat(found == null ? null : new String(found, UTF_8)).isEqualTo(value.plain.get(key));
            }
        }
    }

    /** These keys had their homes side by side when the hash had no secret, so each addition passed all the earlier keys. */
    @Example
    void keysThatWereChosenToCollideCostNoMoreThanOthers() {
        List<byte[]> chosen = IntStream.iterate(0, i -> i + 1)
                .mapToObj(PackedMapTest::bytes)
                .filter(key -> (hashWithoutSecret(key) & 0x7ffff) < 8192)
                .limit(100_000)
                .toList();

        assertTimeoutPreemptively(Duration.ofSeconds(20), () -> {
            PackedMap map = PackedMap.empty();
            for (byte[] key : chosen) {
                assertThat(map.get(key)).isNull();
                map = map.plus(key, new ByteWriter().raw(key));
            }
        });
    }

    private static long hashWithoutSecret(byte[] key) {
        long hash = key.length;
        for (byte each : key) {
            hash = Long.rotateLeft((hash ^ each) * 0x9E3779B97F4A7C15L, 29);
        }
        return hash;
    }

    private static PackedMap restored(PackedMap map) {
        ByteWriter out = new ByteWriter();
        map.write(out);
        return PackedMap.read(new ByteReader(out.toArray()));
    }

    private static byte[] bytes(int number) {
        return Integer.toString(number).getBytes(UTF_8);
    }
}
