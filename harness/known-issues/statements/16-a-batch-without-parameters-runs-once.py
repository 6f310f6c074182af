#!/usr/bin/env python3
"""JDBC prepares UPDATE n.t SET n = n + 1, calls addBatch three times, and then executeBatch. It succeeds, and n is 1.
Breaks "any other batch commits each row" (sql-server.md#changing-rows, P137). The control binds the 1 as a parameter.
Cause: QueryProducer.acceptPutPreparedStatementUpdate runs a statement without placeholders once, whatever the batch's size."""

from rig import CONTROL, main


def check(rig):
    rig.create("n.t", id="long", n="long")
    rig.serve()
    refused = rig.jdbc(
        """
        jdbc.createStatement().executeUpdate("INSERT INTO n.t VALUES (1, 0)");
        PreparedStatement update = jdbc.prepareStatement("UPDATE n.t SET n = n + %s");
        for (int i = 0; i < 3; i++) { %s update.addBatch(); }
        try { update.executeBatch(); } catch (Exception e) { System.out.println("refused: " + e); }
        """
        % (("?::int", "update.setLong(1, 1);") if CONTROL else ("1", ""))
    )
    got = rig.sql("FROM n.t")[0]["n"]
    return got == (0 if refused and not CONTROL else 3), f"Expected 3 after a batch of three increments, or a refusal; got {got}."


main(check)
