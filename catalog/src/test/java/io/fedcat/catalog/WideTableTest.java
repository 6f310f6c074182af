package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static io.fedcat.catalog.Fixture.add;
import static io.fedcat.model.error.ErrorCode.BAD_MAPPING;
import static io.fedcat.model.error.ErrorCode.COLUMN_EXISTS;
import static io.fedcat.model.error.ErrorCode.SCHEMA_CHANGED;
import static io.fedcat.model.error.ErrorCode.UNKNOWN_COLUMN;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.ColumnType;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rules read only some chunks of a long list. They must miss nothing, and must not read the rest. */
class WideTableTest {
    private static final int COLUMNS = 30_000;

    /** Less than it takes to build every item of one list. */
    private static final long MAX_GARBAGE = 64L * COLUMNS;

    private final Fixture f = new Fixture();

    @BeforeEach
    void createItWide() {
        List<ColumnSpec> columns = IntStream.range(0, COLUMNS)
                .mapToObj(i -> new ColumnSpec("col" + i, ColumnType.parse("int"), i == 0))
                .toList();
        f.save(new DropTable(EVENTS, f.schemaId()));
        f.save(new CreateTable(EVENTS, columns, Fixture.create(EVENTS, 4).sources()));
        f.publish("log", 0, 10);
    }

    @Test
    void namesAreFoundInAnyChunkAndFreedByRenamesAndDrops() {
        f.refuse(COLUMN_EXISTS, f.alter(add("COL17000")), "'col17000'");
        f.refuse(BAD_MAPPING, f.alter(new SchemaEdit.Remap("col1", "log", "col17000")));

        f.save(f.alter(new SchemaEdit.Rename("col17000", "other"), new SchemaEdit.Drop("col9"), add("col9")));

        f.refuse(UNKNOWN_COLUMN, f.alter(new SchemaEdit.Drop("col17000")));
        f.refuse(COLUMN_EXISTS, f.alter(new SchemaEdit.Rename("col5", "Other")));
        f.save(f.alter(add("col17000")));
        assertThat(f.table().source("log").mapping().get(COLUMNS).name()).isEqualTo("col17000_30002");
    }

    @Test
    void aWalkThroughHistoryReportsWhatItGathersBeforeItHasItAll() {
        LongAdder ofRetention = new LongAdder();
        LongAdder ofSchemas = new LongAdder();
        f.catalog.retentionSince(EVENTS, 0, bytes -> {
            assertThat(bytes).isLessThan(1000);
            ofRetention.add(bytes);
        });
        f.catalog.schemas(EVENTS, ofSchemas::add);

        assertThat(ofRetention.sum())
                .isGreaterThan(100L * COLUMNS * f.table().sources().size());
        assertThat(ofSchemas.sum()).isGreaterThan(5L * COLUMNS);
    }

    @Test
    void oneRemapInTheMiddleRefusesOlderWork() {
        HandOff inFlight = f.copy("log", 0, 10);

        f.save(f.alter(new SchemaEdit.Remap("col17000", "log", "elsewhere")));

        f.refuse(SCHEMA_CHANGED, inFlight, "'col17000'");
    }

    @Test
    void altersAndOlderWorkDoNotReadTheWholeTable() {
        HandOff inFlight = f.copy("log", 0, 10);
        f.save(f.alter(add("first"), new SchemaEdit.Drop("col3"), new SchemaEdit.Rename("col4", "four")));

        assertThat(garbageOf(f.alter(add("second"), new SchemaEdit.Drop("col500"))))
                .isLessThan(MAX_GARBAGE);
        assertThat(garbageOf(inFlight)).isLessThan(MAX_GARBAGE);
    }

    /** Unlike time, it is the same on a busy machine. */
    private long garbageOf(Change change) {
        System.gc(); // So that no chunk is still decoded.
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long before = threads.getCurrentThreadAllocatedBytes();
        f.save(change);
        return threads.getCurrentThreadAllocatedBytes() - before;
    }
}
