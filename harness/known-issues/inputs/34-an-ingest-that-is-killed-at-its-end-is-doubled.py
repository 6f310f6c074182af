#!/usr/bin/env python3
"""An ingest with --id is killed while it waits for the reply to its last commit. The same command, run again, doubles every row.
Cause: that commit removes its note, and nothing remembers a finished name. In the control, the reply to the commit of its rows is held."""

import contextlib
import json
import socket
import subprocess
import threading
import urllib.request

from rig import CONTROL, ENV, FEDCAT, WORK, fedcat, rows, run, table, write


def case():
    t, port = table("id:long"), int(ENV["FEDCAT_URL"].rsplit(":", 1)[1])
    begun, held, listener = threading.Event(), threading.Event(), socket.create_server(("127.0.0.1", port + 5))

    def holds():
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{ENV['FEDCAT_URL']}/v1/tables/{t}/progress") as reply:
            said = "".join(each["note"] for each in json.load(reply)["notes"])
        if said:
            begun.set()
        return '"done"' in said if CONTROL else begun.is_set() and not said

    def pump(source, target, replies):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if replies and (held.is_set() or holds()):
                    held.set()
                else:
                    target.sendall(data.replace(f"127.0.0.1:{port}".encode(), f"127.0.0.1:{port + 5}".encode()))

    def serve():
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for ends in ((near, far, False), (far, near, True)):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    command = ["ingest", t, write("monday.csv", "id\n1\n"), "--id", "monday", "--source", "rows"]
    with subprocess.Popen([FEDCAT, *command, "--catalog", f"http://127.0.0.1:{port + 5}"], env=ENV, cwd=WORK) as first:
        held.wait(120)
        first.kill()
    assert held.is_set() and first.returncode < 0
    fedcat(*command)
    return "the rows", [[1]], rows(t)


run(case)
