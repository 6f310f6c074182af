#!/usr/bin/env python3
"""A slow DELETE is overtaken by an UPDATE of its row, and runs again under the edit claim, for 80 s. sleep_ms stands for a long scan.
An INSERT of an unrelated row then fails after a minute, though "corrections and other statements wait meanwhile"
(changing-rows.md, P96), and the server's time limit is ten minutes. In the control the second run takes 15 s.
Cause: Editor.apply plans again while it holds the table's one edit claim, and Turn.await gives up after WorkerContext.patience."""

from rig import CONTROL, main


def check(rig):
    rig.create("n.t", id="long", ms="long")
    rig.serve()
    said = rig.jdbc(
        """
        jdbc.createStatement().executeUpdate("INSERT INTO n.t VALUES (1, 20000)");
        Statement slow = DriverManager.getConnection(url).createStatement();
        long began = System.currentTimeMillis();
        var deleting = java.util.concurrent.Executors.newSingleThreadExecutor()
                .submit(() -> slow.executeUpdate("DELETE FROM n.t WHERE id = 1 AND sleep_ms(ms) IS NULL"));
        Thread.sleep(4000);
        jdbc.createStatement().executeUpdate("UPDATE n.t SET ms = %d WHERE id = 1");
        Thread.sleep(Math.max(0, began + 27000 - System.currentTimeMillis()));
        if (deleting.isDone()) throw new Error("the DELETE did not run again, and changed " + deleting.get());
        try { jdbc.createStatement().executeUpdate("INSERT INTO n.t VALUES (2, 0)"); }
        catch (SQLException e) { System.out.println(e.getMessage()); }
        """
        % (15000 if CONTROL else 80000)
    )
    return not said, f"Expected the INSERT to wait and be saved; got {said[0][:220] if said else 'that'}."


main(check)
