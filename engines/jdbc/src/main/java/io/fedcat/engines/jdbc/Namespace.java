package io.fedcat.engines.jdbc;

import java.sql.SQLException;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.arrow.driver.jdbc.shaded.io.grpc.stub.AbstractStub;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.CallOptions;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.FlightCallHeaders;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.HeaderCallOption;
import org.jspecify.annotations.Nullable;

/** A connection's default namespace, which goes with each of its calls. Arrow's driver fixes its own headers as it connects. */
final class Namespace implements CallOptions.GrpcCallOption {
    static final String HEADER = "fedcat-namespace";

    private static final Pattern NAME = Pattern.compile("[A-Za-z_]\\w{0,127}");

    private volatile @Nullable String name;

    @Nullable
    String get() {
        return name;
    }

    /** @param chosen null or empty for none */
    void set(@Nullable String chosen) throws SQLException {
        if (chosen != null && !chosen.isEmpty() && !NAME.matcher(chosen).matches()) {
            throw new SQLException(
                    "expected a namespace that matches %s; found '%.200s'".formatted(NAME, chosen), "3F000");
        }
        name = "".equals(chosen) ? null : chosen;
    }

    @Override
    public <T extends AbstractStub<T>> T wrapStub(T stub) {
        FlightCallHeaders headers = new FlightCallHeaders();
        Optional.ofNullable(name).ifPresent(now -> headers.insert(HEADER, now));
        return new HeaderCallOption(headers).wrapStub(stub);
    }
}
