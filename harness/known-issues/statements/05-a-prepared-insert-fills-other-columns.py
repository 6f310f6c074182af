#!/usr/bin/env python3
"""JDBC prepares INSERT INTO n.t VALUES (?, ?, ?) for (id, origin, destination). Then origin is dropped and carrier is added.
The next execution succeeds, and puts the origin into destination and the destination into carrier.
Breaks P139: a prepared statement fails if a change of schema alters its columns or parameters.
Cause: QueryProducer.update compares only the parameters' types, and not the columns that they fill."""

from rig import CONTROL, main

CHANGES = [] if CONTROL else [["drop-column", "n.t", "origin"], ["add-column", "n.t", "carrier", "string"]]


def check(rig):
    rig.create("n.t", id="long", origin="string", destination="string")
    rig.serve()
    commands = [["bin/fedcat", "schema", *change, "--catalog", rig.env["FEDCAT_URL"]] for change in CHANGES]
    rig.jdbc(
        """
        PreparedStatement insert = jdbc.prepareStatement("INSERT INTO n.t VALUES (?, ?, ?)");
        %s
        insert.setLong(1, 1);
        insert.setString(2, "Santos");
        insert.setString(3, "Busan");
        try { insert.executeUpdate(); } catch (Exception e) { System.out.println("refused: " + e); }
        """
        % "".join(
            'if (new ProcessBuilder("%s").inheritIO().start().waitFor() != 0) throw new Error("no change of schema");'
            % '", "'.join(command)
            for command in commands
        )
    )
    got = rig.sql("FROM n.t")
    return (
        [row["destination"] for row in got] == ["Busan"] or (not got and not CONTROL),
        f"Expected a refusal, or a row with the destination Busan; got {got}.",
    )


main(check)
