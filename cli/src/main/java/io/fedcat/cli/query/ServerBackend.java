package io.fedcat.cli.query;

import io.fedcat.engines.flight.client.RemoteResult;
import io.fedcat.engines.flight.client.SqlServerClient;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs queries on a SQL server. This process then needs neither the catalog nor the stores. */
record ServerBackend(SqlServerClient server) implements Backend {
    @Override
    public Rows query(String sql, @Nullable Long version) {
        RemoteResult result = server.query(sql, version);
        return new Rows(result::columns, result::version, result::next, result::cancel, result::close);
    }

    @Override
    public List<String> tables() {
        try (RemoteResult result = server.query("SHOW TABLES", null)) {
            return Stream.generate(result::next)
                    .takeWhile(Objects::nonNull)
                    .map(row -> String.valueOf(row.get(0)))
                    .toList();
        }
    }
}
