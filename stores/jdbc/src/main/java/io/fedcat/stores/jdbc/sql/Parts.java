package io.fedcat.stores.jdbc.sql;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * SQL tables that each hold the rows of one large staging, within one transaction. Every statement on {@code versions} covers them too.
 * A part is filled before it has indexes and is dropped whole, which costs a fraction of adding and deleting its rows one by one.
 */
public interface Parts {
    /** Creates a part for the positions {@code [from, to)} and gives its name, unless these rows are better kept in {@code versions}. */
    Optional<String> add(long from, long to) throws SQLException;

    /** @param key the expressions of the key's index, or none */
    void index(String part, List<String> key) throws SQLException;

    /** Drops or empties the parts that begin at or after a position. */
    void dropFrom(long position) throws SQLException;

    /** Deletes all the lane's versions below a position, and returns about how many. Readers wait from here to the transaction's end. */
    long deleteBelow(long position) throws SQLException;
}
