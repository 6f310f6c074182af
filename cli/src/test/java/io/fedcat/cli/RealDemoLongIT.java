package io.fedcat.cli;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class RealDemoLongIT extends DemoProcess {
    @Test
    void itStagesEveryFailureAndPasses() throws IOException {
        assertThatItStagesEveryFailureAndPasses("real");
    }
}
