#!/usr/bin/env python3
"""A secured node gets its --config through a named pipe, which the writer then removes. The node has read it all, and yet ends with
"there is no file". Cause: ConfigFile.isPipe looks at the path only after the read. The control leaves the pipe in place."""

import os

from common import CONTROL, FEDCAT, WORK, Cluster, bug, cannot_tell, fine, log_of, spawn, until

cluster = Cluster("catalog", 26860, secured=True)
cluster.down()
pipe = WORK + "/config"
os.mkfifo(pipe)
node = spawn([FEDCAT, "server", "--config", pipe], "piped")
with open(pipe, "w") as writer:
    writer.write(open(cluster.dir + "/n0.json").read())
if not CONTROL:
    os.remove(pipe)
if not until(lambda: node.poll() is not None or cluster.call("GET", "/readyz")[0] == 200, 60):
    cannot_tell("the node neither served nor ended")
fine("the node serves") if node.poll() is None else bug(f"the node ended with {node.poll()}: {log_of('piped').strip()[-200:]}")
