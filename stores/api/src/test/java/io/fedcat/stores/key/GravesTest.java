package io.fedcat.stores.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.row.Key;
import io.fedcat.data.row.Order;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GravesTest {
    @Test
    void theyAreReadOneAtATime() throws IOException {
        int count = 100_000;
        ByteBuffer firstFormat = ByteBuffer.allocate(16 + 24 * count).putLong(1).putLong(1);
        IntStream.range(0, count).forEach(i -> firstFormat.putLong(7).putLong(i).putLong(i));
        ByteArrayInputStream file = new ByteArrayInputStream(firstFormat.array());
        List<Integer> unread = new ArrayList<>();

        Graves.read(file, 1, (key, grave) -> {
            assertThat(key).isEqualTo(new Key(7, unread.size()));
            assertThat(grave.order()).isEqualByComparingTo(Order.of(unread.size()));
            assertThat(grave.kind()).isEqualTo(Grave.Kind.UNTOLD);
            unread.add(file.available());
        });

        assertThat(unread).hasSize(count);
        assertThat(unread.get(0)).isGreaterThan(20 * count);
    }
}
