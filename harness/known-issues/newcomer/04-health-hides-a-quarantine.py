#!/usr/bin/env python3
"""Restore with `fedcat up --restore`, and forget `backup check`. A pool runs, but may not work on the tables.
Health tells you to start a pool for the table with a log. The other is only `unmonitored`, which has no alert. Neither names the
quarantine.
Breaks P199 and runbook.md#a-table-in-trouble (health gives "the reason"). The control runs `backup check`.
Cause: HealthRules.judge never asks whether a table is in quarantine.
"""

import json

from rig import CONTROL, run, within

TABLES = {"shop.orders": "log", "shop.prices": "rows"}


def scenario(rig):
    rig.nodes_up("--heap", "256m")
    for table, first in TABLES.items():
        rig.create(table, first, "files")
    rig.fedcat("backup", "create", "catalog.backup")
    rig.down()
    rig.up("--heap", "256m", "--restore", "catalog.backup", name="restored")
    if CONTROL:
        rig.fedcat("backup", "check")

    word = "healthy" if CONTROL else "quarantine"
    right = within(40, lambda: all(word in json.dumps(rig.health(table)).lower() for table in TABLES))
    found = [(health["status"], health.get("problems", [])) for health in map(rig.health, TABLES)]
    return right, f"Expected the health of both tables to say '{word}'; got {found}."


run(18220, scenario)
