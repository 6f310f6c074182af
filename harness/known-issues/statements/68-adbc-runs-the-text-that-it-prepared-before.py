#!/usr/bin/env python3
"""An ADBC statement is prepared and run, and is then given another text. The first INSERT runs again, and the second never does.
Cause: the driver's setSqlQuery keeps the prepared handle, and sends no text. The control prepares the second text too."""

from rig import CONTROL, main


def check(rig):
    rig.create("n.t", id="long")
    rig.serve()
    rig.adbc(
        f"""
        AdbcStatement insert = adbc.createStatement();
        insert.setSqlQuery("INSERT INTO n.t VALUES (1)");
        insert.prepare();
        insert.executeUpdate();
        insert.setSqlQuery("INSERT INTO n.t VALUES (2)");
        {"insert.prepare();" if CONTROL else ""}
        System.out.println(insert.executeUpdate().getAffectedRows());"""
    )
    ids = [row["id"] for row in rig.sql("SELECT id FROM n.t ORDER BY 1")]
    return ids == [1, 2], f"Expected the rows [1, 2]; got {ids}."


main(check)
