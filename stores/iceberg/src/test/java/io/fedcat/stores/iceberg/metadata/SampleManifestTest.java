package io.fedcat.stores.iceberg.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class SampleManifestTest {
    @Test
    void itIsReadAsAHandOffsManifestIs() throws IOException {
        assertThat(SampleManifest.writeAndRead()).containsExactly("sample.parquet");
    }
}
