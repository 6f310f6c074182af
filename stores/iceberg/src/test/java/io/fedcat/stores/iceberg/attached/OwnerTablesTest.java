package io.fedcat.stores.iceberg.attached;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SupportsPrefixOperations;
import org.junit.jupiter.api.Test;

class OwnerTablesTest {
    @Test
    void aNeighbourThatIsNamedMetadataIsNoTableAroundALocation() {
        assertThat(OwnerTables.around(
                        new OneObject("s3://lake/fin/metadata/fedcat/c-1-files/metadata/snap-1.avro"),
                        "s3://lake/fin/pay"))
                .isEmpty();
        assertThat(OwnerTables.around(
                        new OneObject("s3://lake/metadata/t/fedcat/c-1-files/metadata/snap-1.avro"),
                        "s3://lake/fin/pay"))
                .isEmpty();
        assertThat(OwnerTables.around(new OneObject("s3://lake/fin/metadata/snap-1.avro"), "s3://lake/fin/pay"))
                .contains("s3://lake/fin");
    }

    /** An object store, which lists by prefix, and can do nothing else. */
    private record OneObject(String path) implements SupportsPrefixOperations {
        @Override
        public List<FileInfo> listPrefix(String prefix) {
            return path.startsWith(prefix) ? List.of(new FileInfo(path, 1, 0)) : List.of();
        }

        @Override
        public void deletePrefix(String prefix) {
            throw new UnsupportedOperationException();
        }

        @Override
        public InputFile newInputFile(String location) {
            throw new UnsupportedOperationException();
        }

        @Override
        public OutputFile newOutputFile(String location) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void deleteFile(String location) {
            throw new UnsupportedOperationException();
        }
    }
}
