package io.fedcat.engines.jdbc;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.sql.BatchUpdateException;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLTimeoutException;
import java.sql.Wrapper;
import java.util.HashMap;
import java.util.Map;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.FlightStatusCode;
import org.jspecify.annotations.Nullable;

/**
 * Implements one of JDBC's interfaces, which have hundreds of methods, by a class that has only some. Each public method of that class
 * answers the interface's method of the same signature.
 */
final class Facade<T> {
    /** Answers the other methods. */
    interface Rest {
        @Nullable
        Object answer(Method method, @Nullable Object[] arguments) throws ReflectiveOperationException, SQLException;
    }

    static final Rest UNSUPPORTED = (method, arguments) -> {
        throw unsupported(method.getName());
    };

    private final Class<T> type;
    private final Map<Method, Method> answers = new HashMap<>();

    Facade(Class<T> type, Class<?> own) {
        this.type = type;
        for (Method answer : own.getMethods()) {
            if (answer.getDeclaringClass() != Object.class && !Modifier.isStatic(answer.getModifiers())) {
                try {
                    answers.put(type.getMethod(answer.getName(), answer.getParameterTypes()), answer);
                } catch (NoSuchMethodException e) {
                    throw new IllegalArgumentException("expected a method of " + type + "; found " + answer, e);
                }
            }
        }
    }

    static SQLFeatureNotSupportedException unsupported(String what) {
        return new SQLFeatureNotSupportedException("fedcat's JDBC driver does not support " + what, "0A000");
    }

    /** Arrow's driver throws unchecked exceptions, or hides the server's message behind one of its own. */
    static SQLException explained(Exception failure) {
        if (failure instanceof BatchUpdateException batch) {
            return batch;
        }
        if (failure instanceof SQLException ours && Stopper.STATES.contains(String.valueOf(ours.getSQLState()))) {
            return ours;
        }
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof SQLTimeoutException timeout) {
                return timeout;
            }
            if (cause instanceof FlightRuntimeException call) {
                return call.status().code() == FlightStatusCode.UNAVAILABLE && call.getCause() != null
                        ? new SQLException(
                                "could not reach the SQL server, or lost it: %.300s. For a server without TLS, add ?useEncryption=false"
                                        .formatted(call.getCause()),
                                "08006",
                                call)
                        : new SQLException(call.getMessage(), call);
            }
        }
        return failure instanceof SQLException checked ? checked : new SQLException(failure.getMessage(), failure);
    }

    static Rest passingTo(Wrapper arrow) {
        return (method, arguments) -> method.invoke(arrow, arguments);
    }

    T over(Object own, Rest rest) {
        InvocationHandler handler = (self, method, given) -> {
            @Nullable Object[] arguments = given == null ? new Object[0] : given;
            Method answer = answers.get(method);
            try {
                if (answer != null) {
                    return answer.invoke(own, arguments);
                }
                // Arrow's objects are never unwrapped, since the server would take them for ours.
                return switch (method.getName()) {
                    case "equals" -> self == given[0];
                    case "hashCode" -> System.identityHashCode(self);
                    case "toString" -> "fedcat's " + type.getSimpleName();
                    case "isWrapperFor" -> ((Class<?>) given[0]).isInstance(self);
                    case "unwrap" -> unwrap(self, (Class<?>) given[0]);
                    default -> rest.answer(method, arguments);
                };
            } catch (InvocationTargetException e) {
                throw e.getCause() instanceof Exception failure ? explained(failure) : e.getCause();
            }
        };
        return type.cast(Proxy.newProxyInstance(Facade.class.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private static Object unwrap(Object self, Class<?> wanted) throws SQLException {
        if (!wanted.isInstance(self)) {
            throw unsupported("unwrapping to " + wanted.getName());
        }
        return self;
    }
}
