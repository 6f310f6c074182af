"""Real clusters for the tests, and faults to deal to them."""

import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

ROOT = Path(__file__).resolve().parents[2]
PATIENCE = 90


def fedcat(*arguments) -> str:
    return subprocess.run([ROOT / "bin/fedcat", *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


def eventually(condition) -> None:
    deadline = time.monotonic() + PATIENCE
    while not condition():
        assert time.monotonic() < deadline, "it did not happen in time"
        time.sleep(0.05)


class Cluster:
    def __init__(self, *options):
        self._scratch = tempfile.TemporaryDirectory(prefix="fedcat-python-")
        self.dir = Path(self._scratch.name)
        printed = fedcat("cluster", "up", "--dir", self.dir, *options)
        self.exports = dict(re.findall(r"^export (\w+)='?(.*?)'?$", printed, re.MULTILINE))
        self.urls = self.exports["FEDCAT_URL"]

    def nodes(self) -> list[dict]:
        return json.loads(fedcat("cluster", "status", "--dir", self.dir, "--json"))["nodes"]

    def leader(self) -> dict:
        found = []
        eventually(lambda: found.extend(node for node in self.nodes() if node["role"] == "leader") or found)
        return found[0]

    @contextlib.contextmanager
    def killed(self, node: dict):
        os.kill(node["pid"], signal.SIGKILL)
        try:
            yield
        finally:
            fedcat("cluster", "start-node", node["name"], "--dir", self.dir)
            eventually(lambda: all(each["role"] in ("leader", "follower") for each in self.nodes()))

    @contextlib.contextmanager
    def frozen(self, *nodes: dict):
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        try:
            yield
        finally:
            for node in nodes:
                os.kill(node["pid"], signal.SIGCONT)

    def close(self) -> None:
        fedcat("cluster", "down", "--dir", self.dir)
        self._scratch.cleanup()


class Wiretap:
    """Stands before a node and keeps what passes. It loses the reply to the first commit that is saved."""

    def __init__(self, node_url: str):
        self.requests = []
        self.replies = []
        self.lost_reply = None
        self._node = urlsplit(node_url)
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        self._listener.close()

    def _accept(self) -> None:
        while True:
            try:
                client, _ = self._listener.accept()
            except OSError:
                return
            threading.Thread(target=self._relay, args=[client], daemon=True).start()

    def _relay(self, client: socket.socket) -> None:
        with contextlib.suppress(OSError), client, socket.create_connection((self._node.hostname, self._node.port)) as node:
            threading.Thread(target=self._forward, args=[client, node], daemon=True).start()
            while reply := node.recv(65536):
                if self.lost_reply is None and b'"committed"' in reply:
                    self.lost_reply = reply
                    client.shutdown(socket.SHUT_RDWR)
                    return
                self.replies.append(reply)
                client.sendall(reply)

    def _forward(self, client: socket.socket, node: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while request := client.recv(65536):
                self.requests.append(request)
                node.sendall(request)
            node.shutdown(socket.SHUT_RDWR)
