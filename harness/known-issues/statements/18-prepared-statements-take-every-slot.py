#!/usr/bin/env python3
"""Two prepared statements wait for a table's edit claim, and take both slots of the SQL server. A query then waits too.
Cause: the server counts them as queries, and not in the statements' half. The control sends them unprepared."""

from rig import CONTROL, main


def check(rig):
    rig.create("n.t", id="long")
    rig.ingest("n.t", [{"id": 1}])
    rig.serve("--max-queries", "2")
    rig.sql("FROM n.t")
    rig.run("claim", "acquire", "n.t", "files", "edit", "--ttl", "10m")
    send = "createStatement().executeUpdate(text)" if CONTROL else "prepareStatement(text).execute()"
    (got,) = rig.jdbc(
        """
        String text = "DELETE FROM n.t WHERE id = 1";
        var threads = java.util.concurrent.Executors.newCachedThreadPool();
        for (int i = 0; i < 2; i++) threads.submit(() -> DriverManager.getConnection(url).%s);
        Thread.sleep(8000);
        var query = threads.submit(() -> jdbc.createStatement().executeQuery("SELECT 1").next());
        Thread.sleep(15000);
        System.out.println(query.isDone() ? "an answer" : "none in 15 s");"""
        % send
    )
    return got == "an answer", f"Expected an answer to SELECT 1; got {got}."


main(check)
