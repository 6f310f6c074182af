"""Sees one call through, on node after node."""

import gzip
import http.client
import itertools
import json
import random
import ssl
import time
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from urllib.parse import urlsplit

from .errors import CatalogError, Unavailable

# How long a node may stay silent, in seconds. It doubles with each round, so a slow node is not taken for a frozen one.
FIRST_PATIENCE = 0.5
LONGEST_PATIENCE = 8.0
LONGEST_PAUSE = 0.1

# After so many nodes have said `overloaded`, the call pauses for as long as they ask, or up to twice that.
ENOUGH_REFUSALS = 2
# What `Retry-After` says, for a refusal with no finer hint.
UNHINTED_PAUSE = 1.0
# A node that has no time for a handshake sends this alert, which has no room for a hint.
NO_TIME_ALERT = "TLSV1_ALERT_INTERNAL_ERROR"
NO_TIME_PAUSE = 0.5


@dataclass(frozen=True)
class Reply:
    status: int
    body: dict
    first_attempt: bool
    headers: http.client.HTTPMessage

    def error(self) -> CatalogError:
        return CatalogError(self.body["code"], self.body["message"])


class Nodes:
    def __init__(self, urls: list[str], credential: Callable[[], str | None], ca_file: str | None):
        schemes = {urlsplit(url).scheme for url in urls}
        if schemes not in ({"http"}, {"https"}):
            raise ValueError(f"expected URLs that all begin with http:// or all with https://; found {urls}")
        self._tls = ssl.create_default_context(cafile=ca_file) if schemes == {"https"} else None
        self._credential = credential
        self._given = [urlsplit(url).netloc for url in urls]
        # The first is asked first. The list is replaced, never changed, because threads share it.
        self._addresses = random.sample(self._given, len(self._given))

    def call(self, path: str, deadline: float, body: bytes | None = None, headers: dict | None = None) -> Reply:
        """The first reply that does not ask for a retry. Raises `Unavailable` once `time.monotonic()` is `deadline`."""
        headers = {"Fedcat-Nodes": "?", "Accept-Encoding": "gzip", **(headers or {})}
        # Whoever reads a credential on the wire can use it.
        if self._tls and (credential := self._credential()):
            headers["Authorization"] = f"Bearer {credential}"
        patience = FIRST_PATIENCE
        failure = None
        addresses = self._addresses
        hints = []
        for turn, address in enumerate(itertools.cycle(addresses), start=1):
            left = deadline - time.monotonic()
            if left <= 0:
                break
            try:
                status, reply_headers, answer = self._send(address, path, body, headers, min(patience, left))
            except (OSError, http.client.HTTPException, json.JSONDecodeError, EOFError, zlib.error) as broken:
                failure = f"{address}: {broken}"
                if getattr(broken, "reason", None) == NO_TIME_ALERT:
                    hints.append(NO_TIME_PAUSE)
            else:
                if status <= 500:
                    nodes = reply_headers.get("Fedcat-Nodes", "").split(",")
                    others = [urlsplit(node.partition(";")[0]).netloc for node in nodes if node]
                    self._addresses = list(dict.fromkeys([address, *others, *self._given]))
                    return Reply(status, answer, first_attempt=failure is None, headers=reply_headers)
                failure = f"{address}: {answer.get('message')}"
                if answer.get("code") == "overloaded":
                    hints.append(answer.get("retry_after_ms", 0) / 1000 or UNHINTED_PAUSE)
            # Writers are few, and their claims would lapse during a pause.
            if body is None and len(hints) >= min(ENOUGH_REFUSALS, len(addresses)):
                time.sleep(max(0, min(min(hints) * random.uniform(1, 2), deadline - time.monotonic())))
                hints.clear()
            elif turn % len(addresses) == 0:
                time.sleep(random.uniform(LONGEST_PAUSE / 2, LONGEST_PAUSE))
            if turn % len(addresses) == 0:
                patience = min(2 * patience, LONGEST_PATIENCE)
        raise Unavailable(f"the catalog did not answer in time ({failure or 'no node was asked'})")

    def _send(self, address: str, path: str, body: bytes | None, headers: dict, timeout: float):
        connection = (
            http.client.HTTPSConnection(address, timeout=timeout, context=self._tls)
            if self._tls
            else http.client.HTTPConnection(address, timeout=timeout)
        )
        try:
            connection.request("GET" if body is None else "POST", path, body, headers)
            response = connection.getresponse()
            content = response.read()
            if response.getheader("Content-Encoding") == "gzip":
                content = gzip.decompress(content)
            return response.status, response.headers, {} if response.status == 304 else json.loads(content)
        finally:
            connection.close()
