package io.fedcat.model.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.Limits;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Tables compare their packed lists with each other. Here they are compared with plain ones. */
class PackedListTest {
    @Property(tries = 30)
    void columnsSurviveEditsThatAreSentAsDeltas(@ForAll long seed) {
        Random random = new Random(seed);
        List<ColumnType.Kind> kinds = ColumnType.Kind.scalars();
        followEdits(random, Column.PACKING, () -> {
            ColumnType.Kind kind = kinds.get(random.nextInt(kinds.size()));
            ColumnType type =
                    kind == ColumnType.Kind.DECIMAL ? ColumnType.decimal(38, random.nextInt(39)) : ColumnType.of(kind);
            return new Column(random.nextInt(Integer.MAX_VALUE), text(random), type, random.nextBoolean());
        });
    }

    @Property(tries = 30)
    void fieldsDoToo(@ForAll long seed) {
        Random random = new Random(seed);
        followEdits(
                random,
                Field.PACKING,
                () -> new Field(
                        random.nextInt(Integer.MAX_VALUE), text(random), random.nextLong(), random.nextBoolean()));
    }

    @Property(tries = 10)
    void itemsMayBeLargerThanAChunk(@ForAll long seed) {
        Random random = new Random(seed);
        List<Field> plain = new ArrayList<>();
        for (int id = 0; id < 30; id++) {
            plain.add(new Field(id, "f".repeat(random.nextBoolean() ? 1 : random.nextInt(160_000)), 1, false));
        }
        PackedList<Field> before = PackedList.of(Field.PACKING, plain);
        int index = random.nextInt(plain.size());
        plain.set(index, new Field(index, plain.get(index).name(), 1, true));
        PackedList<Field> after = PackedList.of(Field.PACKING, plain);

        assertThat(before.sameFrom(0, after, 0)).isEqualTo(index);
        assertThat(before.sameFrom(index + 1, after, index + 1)).isEqualTo(plain.size() - index - 1);
        assertThat(after.checksum()).isEqualTo(checksum(Field.PACKING, plain));
    }

    @Property(tries = 30)
    void andManifests(@ForAll long seed) {
        Random random = new Random(seed);
        followEdits(random, Manifest.PACKING, () -> new Manifest(text(random), random.nextLong(), random.nextLong()));
    }

    private static <T> void followEdits(Random random, Packing<T> packing, Supplier<T> item) {
        List<T> plain = new ArrayList<>(
                Stream.generate(item).limit(random.nextInt(3000)).toList());
        List<T> sent = PackedList.of(packing, plain);
        List<T> received = sent;
        for (int edit = 0; edit < 20; edit++) {
            int from = random.nextInt(plain.size() + 1);
            int to = Math.min(plain.size(), from + random.nextInt(random.nextBoolean() ? 2 : 200));
            List<T> added = Stream.generate(item).limit(random.nextInt(3)).toList();
            plain.subList(from, to).clear();
            plain.addAll(from, added);
            // The sender's chunks are those of the last version, or start at other items.
            List<T> next = random.nextBoolean()
                    ? PackedList.of(packing, plain)
                    : new PackedList.Builder<>(packing)
                            .add(PackedList.of(packing, sent), 0, from)
                            .add(added)
                            .add(PackedList.of(packing, sent), to, sent.size())
                            .build();
            ByteWriter delta = new ByteWriter();
            ListDelta.write(delta, sent, next, packing);
            sent = next;
            PackedList<T> before = PackedList.of(packing, received);
            received = ListDelta.read(new ByteReader(delta.toArray()), received, Limits.COLUMNS_PER_TABLE, packing);

            assertThat(List.copyOf(received)).isEqualTo(plain);
            assertThat(received).isEqualTo(sent);
            assertThat(PackedList.of(packing, received).itemsBeyond(before).toList())
                    .containsAll(added);
            assertThat(PackedList.of(packing, received).checksum()).isEqualTo(checksum(packing, plain));
            assertThat(delta.size()).as("the size of the delta").isLessThan(250);
        }
    }

    private static <T> int checksum(Packing<T> packing, List<T> items) {
        ByteWriter bytes = new ByteWriter();
        items.forEach(item -> packing.write(bytes, item));
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.toArray());
        return (int) checksum.getValue();
    }

    private static String text(Random random) {
        return "é" + Long.toString(random.nextLong() >>> random.nextInt(Long.SIZE), Character.MAX_RADIX);
    }
}
