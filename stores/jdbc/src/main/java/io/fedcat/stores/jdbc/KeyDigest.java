package io.fedcat.stores.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.stores.jdbc.sql.Condition;
import io.fedcat.stores.jdbc.sql.Kind;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Stands for a text or binary value in the key's index, in a lane that has been given a key too long for PostgreSQL's indexes. A search
 * compares the values too, so two with one digest do no harm.
 */
final class KeyDigest {
    private KeyDigest() {}

    static boolean covers(Kind kind) {
        return kind == Kind.TEXT || kind == Kind.BINARY;
    }

    static String of(String expression) {
        return "(md5(%s) COLLATE \"C\")".formatted(expression);
    }

    /** {@link Transaction#among}, for an index that has digests. */
    static List<Condition> among(Transaction sql, List<String> key, List<List<Object>> wanted) {
        if (wanted.isEmpty()) {
            return List.of();
        }
        int[] digested = IntStream.range(0, key.size())
                .filter(i -> !(wanted.get(0).get(i) instanceof Number))
                .toArray();
        List<String> expressions = new ArrayList<>(key);
        IntStream.of(digested).forEach(i -> expressions.add(of(key.get(i))));
        return sql.among(
                expressions,
                wanted.stream()
                        .map(values -> {
                            List<Object> all = new ArrayList<>(values);
                            IntStream.of(digested)
                                    .forEach(i -> all.add(md5(sql.dialect().encode(values.get(i)))));
                            return all;
                        })
                        .toList());
    }

    private static String md5(Object stored) {
        try {
            byte[] bytes =
                    stored instanceof byte[] binary ? binary : stored.toString().getBytes(UTF_8);
            return HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
