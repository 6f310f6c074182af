#!/usr/bin/env python3
"""Two nodes are added to a local cluster of one, and are not voters yet. 'cluster up' succeeds, and prints a FEDCAT_URL with all three.
With it every
command fails as unavailable, 'voter add' included, though the only voter serves. Removed voters, which 'up' starts again, do the same.
Breaks P38, P42 and P196.
Cause: A new client waits until most of its answering URLs name one catalog, and counts outsiders, which name none.
LocalCluster.catalogUrl lists
every node, also for the services of 'up'.
"""

from rig import CONTROL, WORK, catalog, fedcat, run, verdict


def case():
    catalog()
    for _ in range(0 if CONTROL else 2):
        fedcat("cluster", "add-node", "--dir", WORK + "/cluster")  # It picks its own loopback ports.
    urls = fedcat("cluster", "up", "--dir", WORK + "/cluster").stdout.split("FEDCAT_URL=")[1].split()[0]
    fedcat("table", "list")
    done = fedcat("table", "list", must=False, FEDCAT_URL=urls)
    return verdict(done.returncode == 0, "the printed URLs to work", f"exit code {done.returncode} {done.stderr[:130]}")


run(case)
