import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.Base64;
import java.util.StringJoiner;

/**
 * A client of the SQL server that has only fedcat-jdbc.jar. The tests start it from this source. Each line of its input has a
 * version or "newest", a query, and each parameter's setter and value. It answers with a line of rows, or with an error. Queries and
 * values are in Base64.
 */
public class JdbcLines {
    public static void main(String[] arguments) throws Exception {
        String url = arguments[0] + "?useEncryption=false";
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String line = in.readLine(); line != null; line = in.readLine()) {
            String[] words = line.split(" ", -1);
            String version = words[0].equals("newest") ? "" : "&fedcat-version=" + words[0];
            try (Connection jdbc = DriverManager.getConnection(url + version);
                    PreparedStatement query = jdbc.prepareStatement(decode(words[1]))) {
                for (int at = 2; at < words.length; at += 2) {
                    bind(query, at / 2, words[at], decode(words[at + 1]));
                }
                System.out.println(rowsOf(query.executeQuery()));
            } catch (SQLException | RuntimeException e) {
                System.out.println("error: " + (e + "; " + e.getCause()).replaceAll("\\R", " "));
            }
        }
    }

    private static void bind(PreparedStatement query, int at, String setter, String text) throws SQLException {
        switch (setter) {
            case "BOOLEAN" -> query.setBoolean(at, Boolean.parseBoolean(text));
            case "INT" -> query.setInt(at, Integer.parseInt(text));
            case "LONG" -> query.setLong(at, Long.parseLong(text));
            case "FLOAT" -> query.setFloat(at, Float.parseFloat(text));
            case "DOUBLE" -> query.setDouble(at, Double.parseDouble(text));
            case "DECIMAL" -> query.setBigDecimal(at, new BigDecimal(text));
            case "DATE" -> query.setObject(at, LocalDate.parse(text));
            case "TIME" -> query.setObject(at, LocalTime.parse(text));
            case "TIMESTAMP" -> query.setObject(at, LocalDateTime.parse(text));
            case "TIMESTAMPTZ" -> query.setObject(at, Instant.parse(text));
            case "BINARY" -> query.setBytes(at, Base64.getDecoder().decode(text));
            default -> query.setString(at, text);
        }
    }

    private static String rowsOf(ResultSet result) throws SQLException {
        StringBuilder rows = new StringBuilder();
        while (result.next()) {
            StringJoiner row = new StringJoiner(",", "", ";");
            for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                Object value = result.getObject(column);
                row.add(value == null ? "-" : encode(textOf(value).getBytes(UTF_8)));
            }
            rows.append(row);
        }
        return rows.toString();
    }

    private static String textOf(Object value) {
        if (value instanceof OffsetDateTime time) {
            return time.toInstant().toString();
        }
        return value instanceof byte[] bytes ? encode(bytes) : value.toString();
    }

    private static String encode(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }

    private static String decode(String word) {
        return new String(Base64.getDecoder().decode(word), UTF_8);
    }
}
