package io.fedcat.cli;

import io.fedcat.local.stores.PostgresServer;
import java.io.IOException;

/** In JSON, as the guide has it. */
class DebeziumLongIT extends DebeziumWorkload {
    @Override
    ProcessBuilder connector(PostgresServer postgres, String settings) throws IOException {
        return connect(postgres, settings);
    }
}
