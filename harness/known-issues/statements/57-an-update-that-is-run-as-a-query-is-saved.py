#!/usr/bin/env python3
"""JDBC's Statement.executeQuery of an UPDATE throws an exception, but the update is saved. The control calls executeUpdate.
Cause: the driver sends the same calls for both, and only then misses a result set."""

from rig import CONTROL, main


def check(rig):
    rig.create("n.t", id="long", n="long")
    rig.ingest("n.t", [{"id": 1, "n": 0}])
    rig.serve()
    refused = rig.jdbc(
        """
        try { jdbc.createStatement().%s("UPDATE n.t SET n = n + 1"); } catch (SQLException e) { System.out.println(e); }
        """
        % ("executeUpdate" if CONTROL else "executeQuery")
    )
    expected, got = 0 if refused else 1, rig.sql("FROM n.t")[0]["n"]
    return got == expected, f"Expected {expected}, as the call's outcome says; got {got}."


main(check)
