#!/usr/bin/env python3
"""The documented ADBC driver connects with the header fedcat-autocommit=always, prepares an INSERT, binds a value and calls executeUpdate.
It is refused for lacking that header, so ADBC can run no statement with parameters (sql-server.md#changing-rows, P136).
Cause: the driver sends a connection's headers when it prepares, but not when it executes, and Queries.newStatements wants them
on every call. The handle could carry the consent. The control does not prepare."""

from rig import CONTROL, main

PREPARED = """
    statement.setSqlQuery("INSERT INTO n.t VALUES (?)");
    statement.prepare();
    BigIntVector id = new BigIntVector("id", memory);
    id.setSafe(0, 1);
    id.setValueCount(1);
    statement.bind(VectorSchemaRoot.of(id));"""
PLAIN = 'statement.setSqlQuery("INSERT INTO n.t VALUES (1)");'


def check(rig):
    rig.create("n.t", id="long")
    rig.serve()
    said = rig.adbc(
        """
        AdbcStatement statement = adbc.createStatement();
        %s
        try { statement.executeUpdate(); } catch (AdbcException e) { System.out.println(e.getMessage()); }
        """
        % (PLAIN if CONTROL else PREPARED)
    )
    got = rig.sql("FROM n.t")
    return got == [{"id": 1}] and not said, f"Expected one row; got {got}" + (f" and the error '{said[0][:110]}'." if said else ".")


main(check)
