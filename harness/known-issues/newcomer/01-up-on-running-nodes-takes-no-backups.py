#!/usr/bin/env python3
"""Start the nodes with `cluster up`, as querying.md does, and then run `fedcat up --backup-dir DIR` for the rest.
It exits with 0, but no backup is ever written, and no status or metric says so. Without the option, DIR/backups stays absent too.
Breaks cli.md#clusters ("backups in DIR/backups") and the option's help. The control stops the nodes before `up`.
Cause: Founding.resume calls LocalCluster.backUpTo, which only edits the files of nodes that are running already.
"""

from rig import CONTROL, run, within


def scenario(rig):
    backups = rig.dir / "backups"
    rig.nodes_up("--retention", "20s", "--heap", "256m")
    if CONTROL:
        rig.down()
    if rig.up("--backup-dir", backups, check=False).returncode in (2, 3) and not CONTROL:
        return True, "Expected backups or a refusal; got a refusal."
    rig.create("shop.orders", "log", "files")
    rig.ingest("shop.orders", range(5))
    if within(45, lambda: any(backups.glob("*.backup"))):
        return True, "Expected a backup in the directory that `up` accepted; got one."
    metrics = [line for line in rig.get("/metrics").splitlines() if line.startswith("fedcat_backup")]
    return False, (
        f"Expected a backup in the directory that `up` accepted; got none in over twice the retention, "
        f"with the table {rig.health('shop.orders')['status']} and {metrics}."
    )


run(18020, scenario)
