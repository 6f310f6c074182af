package io.fedcat.model;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.change.SourceSpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceSpecTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "postgresql://me:hunter2@db:5432/ops",
                "postgresql://db/ops?user=me&Password=hunter2",
                "s3://lake/history?s3.secret-access-key=hunter2"
            })
    void aLocationWithACredentialIsRefusedAndNotRepeated(String location) {
        assertThatThrownBy(() -> SourceSpec.rows("rows", location, 1))
                .hasMessageContaining("FEDCAT_STORES_FILE")
                .hasMessageNotContaining("hunter2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"kafka://a:9092,b:9092/tokens?trim=false", "abfss://lake@account/secret=1", "/data/a:b@c"})
    void othersAreAccepted(String location) {
        assertThatCode(() -> SourceSpec.log("log", location, 1)).doesNotThrowAnyException();
    }
}
