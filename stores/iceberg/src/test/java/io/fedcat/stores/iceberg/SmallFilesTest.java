package io.fedcat.stores.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.stores.SmallFiles;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.junit.jupiter.api.Test;

class SmallFilesTest {
    @Test
    void takesTheSmallestThatFitInTheOrderInWhichTheyWereWritten() {
        assertThat(choose(100, 30, 51, 45, 20, 40)).containsExactly(40L, 20L, 30L);
    }

    @Test
    void doesNotRewriteALargeFileForTheSakeOfTinyOnes() {
        assertThat(choose(100, 1, 40)).isEmpty();
        assertThat(choose(100, 1, 2, 40)).containsExactly(2L, 1L);
        assertThat(choose(100, 1, 20, 40)).containsExactly(40L, 20L, 1L);
    }

    private static List<Long> choose(long target, long... newestFirst) {
        List<DataFile> chosen = SmallFiles.choose(
                LongStream.of(newestFirst).mapToObj(SmallFilesTest::file), DataFile::fileSizeInBytes, target);
        return chosen.stream().map(DataFile::fileSizeInBytes).toList();
    }

    private static DataFile file(long bytes) {
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(bytes + ".parquet")
                .withRecordCount(1)
                .withFileSizeInBytes(bytes)
                .build();
    }
}
