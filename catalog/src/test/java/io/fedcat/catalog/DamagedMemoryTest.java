package io.fedcat.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.catalog.tables.PackedTable;
import io.fedcat.model.change.Alter;
import io.fedcat.model.codec.ByteWriter;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class DamagedMemoryTest {
    @Test
    void aFlippedBitInAQuietTableReachesNoCutCommitSnapshotOrBackup() throws ReflectiveOperationException {
        Fixture f = new Fixture();
        long schemaId = f.schemaId();
        PackedTable table = (PackedTable) requireNonNull(f.catalog.lookUp(Fixture.EVENTS));
        Field field = PackedTable.class.getDeclaredField("bytes");
        field.setAccessible(true);
        byte[] bytes = (byte[]) field.get(table);

        bytes[new String(bytes, ISO_8859_1).indexOf("/files") + 1] ^= 1;

        for (ThrowingCallable use : List.<ThrowingCallable>of(
                () -> f.catalog.cut(List.of(Fixture.EVENTS)),
                () -> table.writeCut(0, new ByteWriter()),
                () -> f.save(new Alter(Fixture.EVENTS, schemaId, List.of(Fixture.add("note")))),
                () -> Snapshots.of(f.catalog),
                () -> Backup.of(f.catalog, "test", 0).write(OutputStream.nullOutputStream()))) {
            assertThatThrownBy(use).hasMessageContaining("checksum");
        }
    }
}
