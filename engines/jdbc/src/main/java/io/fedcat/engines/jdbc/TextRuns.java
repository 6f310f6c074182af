package io.fedcat.engines.jdbc;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A plain {@link Statement}, which prepares each text that it is given. */
final class TextRuns extends Runs {
    private static final Facade<Statement> FACADE = new Facade<>(Statement.class, TextRuns.class);

    private final Statement facade = FACADE.over(this, Facade.UNSUPPORTED);
    private final List<Change> batch = new ArrayList<>();
    private @Nullable Prepared last;

    TextRuns(Session session) {
        super(session);
    }

    @Override
    Statement facade() {
        return facade;
    }

    @Override
    void release() throws SQLException {
        Prepared earlier = last;
        last = null;
        if (earlier != null) {
            earlier.close();
        }
    }

    private Prepared prepare(String sql) throws SQLException {
        begin();
        return stoppably(() -> {
            release();
            last = new Prepared(session.arrow, sql);
            return last;
        });
    }

    public ResultSet executeQuery(String sql) throws SQLException {
        return query(prepare(sql), List.of());
    }

    public int executeUpdate(String sql) throws SQLException {
        return narrowed(executeLargeUpdate(sql));
    }

    public long executeLargeUpdate(String sql) throws SQLException {
        return stoppably(() -> change(prepare(sql), List.of()));
    }

    public boolean execute(String sql) throws SQLException {
        return run(prepare(sql), List.of());
    }

    public void addBatch(String sql) {
        batch.add(() -> executeLargeUpdate(sql));
    }

    public void clearBatch() {
        batch.clear();
    }

    @Override
    public long[] executeLargeBatch() throws SQLException {
        List<Change> changes = List.copyOf(batch);
        batch.clear();
        begin();
        return inTurn(changes);
    }
}
