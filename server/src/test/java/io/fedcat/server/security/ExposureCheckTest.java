package io.fedcat.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExposureCheckTest {
    private static final String SECURITY =
            ",'security':{'certificate':'c','private_key':'k','authority':'a','operator_keys':'o'}";

    @ParameterizedTest
    @ValueSource(strings = {"'member':'n1@10.0.0.1:1:2'", "'member':'n1@127.0.0.1:1:2','bind':'0.0.0.0'"})
    void aNodeListensBeyondLoopbackOnlyWithSecurityOrIfToldTo(String address) throws IOException {
        assertThatThrownBy(() -> check(address)).hasMessageContaining("unsecured: true");
        check(address + ",'unsecured':true");
        check(address + SECURITY);
    }

    @Test
    void loopbackNeedsNoSetUp() throws IOException {
        check("'member':'n1@127.0.0.1:1:2'");
        check("'member':'n1@10.0.0.1:1:2','bind':'localhost'");
    }

    private static void check(String keys) throws IOException {
        String json = "{'cluster':'c','data_dir':'d'," + keys + "}";
        ExposureCheck.check(Json.read(json.replace('\'', '"').getBytes(UTF_8), NodeConfig.class));
    }
}
