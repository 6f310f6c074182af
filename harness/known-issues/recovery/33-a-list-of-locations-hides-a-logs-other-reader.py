#!/usr/bin/env python3
"""Two tables of one catalog read a log, and the second one's hold is lost. A collector whose list of locations does not allow the
second table that log trims it without waiting, and that table's rows are gone. The control's collector has no list.
Cause: FalseSharers takes such a table for one that only names the log's identity."""

from rig import TRIGGER, T, at, copy, create, fedcat, go_on, ids, ingest, move, put_back, run, works


def case():
    log = {"location": at("shop/log")}
    create("log", "files", log=log, files={"location": at("shop/files")})
    ingest([1])
    for board in ("holds", "roster"):
        copy(at("shop/log/" + board), at("old-" + board))
    create("log", table="audit.orders", log=log)
    ingest([2, 3], table="audit.orders")
    assert ids("audit.orders") == [1, 2, 3]
    for board in ("holds", "roster"):
        put_back(at("old-" + board), at("shop/log/" + board))
    fedcat("publisher", T, "--once")
    move()
    go_on()
    works("collector", T, "--once", *(["--locations", at("{namespace}")] if TRIGGER else []))
    shown = ids("audit.orders")
    return shown == [1, 2, 3], "[1, 2, 3] in the second table", shown


run(case)
