#!/usr/bin/env python3
"""With fedcat-bound-dates=midnight, a JVM in Europe/Rome binds Date.valueOf("1967-05-28"). The table gets 1967-05-29.
The manual and the server's refusal call that property safe if dates come from Date.valueOf (sql-server.md#values-in-jdbc, P138).
Summer time began at midnight on that day, so the Date is at 01:00, and the driver rounds it towards 1970.
Cause: Constants.date trusts the property, though fedcat-jvm-zone tells it which days have no midnight."""

from rig import CONTROL, main

DAY = "1967-05-20" if CONTROL else "1967-05-28"


def check(rig):
    rig.create("n.t", id="long", born="date")
    rig.serve()
    rig.jdbc(
        """
        PreparedStatement insert = jdbc.prepareStatement("INSERT INTO n.t VALUES (1, ?)");
        insert.setDate(1, Date.valueOf("%s"));
        try { insert.executeUpdate(); } catch (Exception e) { System.out.println("refused: " + e); }
        """
        % DAY,
        zone="Europe/Rome",
        properties="&fedcat-bound-dates=midnight",
    )
    got = [row["born"] for row in rig.sql("FROM n.t")]
    return got == [DAY] or (not got and not CONTROL), f"Expected {DAY} or a refusal; got {got}."


main(check)
