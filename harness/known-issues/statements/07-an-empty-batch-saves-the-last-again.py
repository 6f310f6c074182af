#!/usr/bin/env python3
"""The usual JDBC loop flushes every 100 rows, and once more at its end. With 200 rows the last batch is empty.
That empty executeBatch saves the batch before it a second time, so the table has 300 rows (P137, P138).
Cause: the documented driver sends its last parameters again, and QueryProducer.acceptPutPreparedStatementUpdate runs them.
The manual lists the driver's other faults, but not this one. The control has 250 rows, so that no batch is empty."""

from rig import CONTROL, main

ROWS = 250 if CONTROL else 200


def check(rig):
    rig.create("n.t", id="long")
    rig.serve()
    rig.jdbc(
        """
        PreparedStatement insert = jdbc.prepareStatement("INSERT INTO n.t VALUES (?)");
        for (int id = 1; id <= %d; id++) {
            insert.setLong(1, id);
            insert.addBatch();
            if (id %% 100 == 0) insert.executeBatch();
        }
        try { insert.executeBatch(); } catch (Exception e) { System.out.println("refused: " + e); }
        """
        % ROWS
    )
    got = rig.sql("SELECT count(*) AS n FROM n.t")[0]["n"]
    return got == ROWS, f"Expected the {ROWS} rows that were added to batches; got {got}."


main(check)
