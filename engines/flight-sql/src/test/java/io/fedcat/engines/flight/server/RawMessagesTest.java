package io.fedcat.engines.flight.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Any;
import io.fedcat.engines.flight.Statement;
import io.fedcat.engines.flight.link.Request;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementQuery;
import org.junit.jupiter.api.Test;

class RawMessagesTest {
    @Test
    void aPreparedStatementCountsAsOneThoughJdbcRunsItAsAQuery() {
        Statement delete = new Statement("[]", "", "DELETE FROM n.t WHERE id = ?", "", null, null, false, true);

        assertThat(RawMessages.changesRows(runAsAQuery(delete.boundTo(List.of("1")))))
                .isTrue();
        assertThat(RawMessages.changesRows(runAsAQuery(Statement.plain("FROM n.t"))))
                .isFalse();
    }

    private static Request runAsAQuery(Statement statement) {
        Any command = Any.pack(CommandPreparedStatementQuery.newBuilder()
                .setPreparedStatementHandle(statement.handle())
                .build());
        return new Request(
                "arrow.flight.protocol.FlightService/GetFlightInfo",
                Map.of(),
                List.of(Flight.FlightDescriptor.newBuilder()
                        .setCmd(command.toByteString())
                        .build()
                        .toByteArray()));
    }
}
