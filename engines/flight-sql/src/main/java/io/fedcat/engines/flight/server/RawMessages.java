package io.fedcat.engines.flight.server;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.fedcat.engines.duckdb.ShowTables;
import io.fedcat.engines.flight.Statement;
import io.fedcat.engines.flight.link.Request;
import io.fedcat.engines.flight.listing.Lister;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.sql.impl.FlightSql;

/**
 * The little that the gateway reads of Flight's messages. It only picks fields out of them, and builds no objects, since a parser
 * can make a small message take many times its size.
 */
final class RawMessages {
    static final MethodDescriptor.Marshaller<byte[]> AS_BYTES = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] message) {
            return new ByteArrayInputStream(message);
        }

        @Override
        public byte[] parse(InputStream in) {
            try {
                return in.readAllBytes();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    };

    static final String CLOSE = "ClosePreparedStatement";
    static final String CANCEL = "CancelFlightInfo";
    static final String OLDER_CANCEL = "CancelQuery";

    private static final String PREPARE = "CreatePreparedStatement";
    private static final Pattern CHANGE = Pattern.compile("(?i)\\s*(insert|update|delete)\\b");
    private static final Pattern SHOW = Pattern.compile("(?i)show");

    private RawMessages() {}

    static String typeOf(byte[] action) {
        return field(action, 1).toStringUtf8();
    }

    /** Of a DoGet's request. */
    static ByteString ticketIn(byte[] request) {
        return field(request, 1);
    }

    /** Whether the first message of a DoPut names, in its descriptor's command, a prepared query or statement. */
    static boolean bindsParameters(byte[] first) {
        String command = field(first, 1, 2, 1).toStringUtf8();
        return command.endsWith(".CommandPreparedStatementQuery")
                || command.endsWith(".CommandPreparedStatementUpdate");
    }

    static boolean changesRows(Request request) {
        byte[] first = request.messages().get(0);
        // JDBC runs a prepared statement by asking for its FlightInfo.
        if (request.method().endsWith("FlightInfo")) {
            return Statement.changesRows(field(first, 2, 2, 1));
        }
        return request.is(Gateway.DO_PUT)
                ? field(first, 1, 2, 1).toStringUtf8().endsWith("StatementUpdate")
                : request.is(Gateway.DO_ACTION) && typeOf(first).equals(Statement.EXECUTE);
    }

    /** Whether the call prepares, binds or runs an UPDATE, a DELETE or an INSERT. If this misses one, its runner says so. */
    static boolean concernsAChange(Request request) {
        byte[] first = request.messages().get(0);
        if (request.is(Gateway.DO_ACTION) && typeOf(first).equals(PREPARE)) {
            ByteString sql = field(first, 2, 2, 1);
            return CHANGE.matcher(sql.substring(0, Math.min(sql.size(), 256)).toStringUtf8())
                    .lookingAt();
        }
        return changesRows(request) || (request.is(Gateway.DO_PUT) && Statement.changesRows(field(first, 1, 2, 2, 1)));
    }

    /** Whether it is one of Flight SQL's calls about the server and its tables, or fetches SHOW TABLES. */
    static boolean asksForAListing(Request request) {
        byte[] first = request.messages().get(0);
        if (request.is(Gateway.DO_GET)) {
            return isAListing(field(first, 1, 1))
                    || (first.length <= Lister.MAX_BYTES && showsTables(field(first, 1, 2, 1)));
        }
        return (request.method().endsWith("FlightInfo") || request.is("GetSchema")) && isAListing(field(first, 2, 1));
    }

    private static boolean isAListing(ByteString type) {
        return type.toStringUtf8().contains(".CommandGet");
    }

    private static boolean showsTables(ByteString handle) {
        return SHOW.matcher(handle.toStringUtf8()).find()
                && ShowTables.is(Statement.of(handle).sql());
    }

    /** What follows the handle of the prepared statement that a call's first message names, in its descriptor or its action. */
    static String passIn(String method, byte[] first) {
        return Statement.passIn(method.equals(Gateway.DO_PUT) ? field(first, 1, 2, 2, 1) : field(first, 2, 2, 1));
    }

    /** The ticket of the one endpoint of the FlightInfo in a cancellation. The older action wraps its request in an Any. */
    static ByteString ticketToCancel(byte[] action) {
        return typeOf(action).equals(CANCEL) ? field(action, 2, 1, 3, 1, 1) : field(action, 2, 2, 1, 3, 1, 1);
    }

    @SuppressWarnings("deprecation") // Older drivers still send the older action.
    static byte[] answerTo(byte[] cancellation, boolean found) {
        ByteString body = typeOf(cancellation).equals(CANCEL)
                ? Flight.CancelFlightInfoResult.newBuilder()
                        .setStatus(
                                found
                                        ? Flight.CancelStatus.CANCEL_STATUS_CANCELLED
                                        : Flight.CancelStatus.CANCEL_STATUS_NOT_CANCELLABLE)
                        .build()
                        .toByteString()
                : Any.pack(FlightSql.ActionCancelQueryResult.newBuilder()
                                .setResult(
                                        found
                                                ? FlightSql.ActionCancelQueryResult.CancelResult.CANCEL_RESULT_CANCELLED
                                                : FlightSql.ActionCancelQueryResult.CancelResult
                                                        .CANCEL_RESULT_NOT_CANCELLABLE)
                                .build())
                        .toByteString();
        return Flight.Result.newBuilder().setBody(body).build().toByteArray();
    }

    /** Follows the numbers of nested fields. What is absent or malformed is empty. */
    private static ByteString field(byte[] message, int... path) {
        ByteString found = UnsafeByteOperations.unsafeWrap(message);
        for (int number : path) {
            found = field(found, number);
        }
        return found;
    }

    private static ByteString field(ByteString message, int number) {
        CodedInputStream in = message.newCodedInput();
        in.enableAliasing(true);
        try {
            for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
                if (WireFormat.getTagFieldNumber(tag) == number
                        && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                    return in.readBytes();
                }
                in.skipField(tag);
            }
            return ByteString.EMPTY;
        } catch (IOException malformed) {
            return ByteString.EMPTY;
        }
    }
}
