#!/usr/bin/env python3
"""A bit flips in one of a dead file's two copies. No worker writes it again, so the table depends on the other alone.
Cause: the collector compares only the copies' lengths. In the control, the copy is cut short."""

from pathlib import Path

from rig import CONTROL, WORK, T, catalog, create, fedcat, run, sql, verdict


def case():
    catalog()
    create("id:long", "files")
    sql(f"INSERT INTO {T} FROM range(100)")
    sql(f"DELETE FROM {T} WHERE id = 2")
    [twin] = Path(WORK, "stores").rglob("*.dead.twin")
    sound = twin.read_bytes()
    twin.write_bytes(sound[:-1] if CONTROL else sound[:-1] + bytes([sound[-1] ^ 1]))
    fedcat("collector", T, "--once")
    fedcat("verify", T, must=False)
    is_sound = twin.read_bytes() == sound
    return verdict(is_sound, "a sound copy", "a sound one" if is_sound else "the damaged one")


run(case)
