#!/usr/bin/env python3
"""With JDBC, setDate of 2024-03-05 stores 19787 in a long column and 00:00:19.787 in a time column, and setTime of 00:00:01 stores
1972-09-27 in a date
column. DuckDB refuses each of these casts.
Breaks P138 (values that JDBC would alter unseen are refused).
Cause: the driver keeps a date or a time as a bare count, and puts it into whatever type Parameters.announce has named. The server
cannot see which
setter was called.
In the control, each column gets the setter of its own type. A refusal counts as right.
"""

from rig import CONTROL, main

DATE, TIME = 'setDate(1, java.sql.Date.valueOf("2024-03-05"))', 'setTime(1, Time.valueOf("00:00:01"))'
SETTERS = {"n": "setLong(1, 7)", "clock": TIME, "day": DATE} if CONTROL else {"n": DATE, "clock": DATE, "day": TIME}


def check(rig):
    rig.create("n.t", id="long", n="long", clock="time", day="date")
    rig.ingest("n.t", [{"id": 1}])
    rig.serve()
    rig.jdbc(
        "".join(
            f"""
        try (PreparedStatement update = jdbc.prepareStatement("UPDATE n.t SET {column} = ?")) {{
            update.{setter};
            update.executeUpdate();
        }} catch (SQLException refused) {{
            System.out.println(refused);
        }}"""
            for column, setter in SETTERS.items()
        )
    )
    expected = "7 00:00:01 2024-03-05" if CONTROL else ""
    got = rig.sql("SELECT concat_ws(' ', n, clock, day) AS v FROM n.t")[0]["v"]
    return got == expected, f"Expected the stored values to be '{expected}'; got '{got}'."


main(check)
