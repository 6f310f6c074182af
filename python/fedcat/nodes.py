"""Sees one call through, on node after node."""

import concurrent.futures
import gzip
import http.client
import json
import random
import ssl
import threading
import time
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from urllib.parse import urlsplit

from . import catalog
from .errors import CatalogError, Restored, Unavailable

# How long a node may stay silent, in seconds. It doubles with each round, so a slow node is not taken for a frozen one.
FIRST_PATIENCE = 0.5
LONGEST_PATIENCE = 8.0
LONGEST_PAUSE = 0.1
# A client cannot see its request arrive, so at first it allows for an uplink of half a megabit a second. This too is stretched with each round.
SENT_BYTES_PER_SECOND = 64_000

# After so many nodes have said `overloaded`, the call pauses for as long as they ask, or up to twice that.
ENOUGH_REFUSALS = 2
# What `Retry-After` says, for a refusal with no finer hint.
UNHINTED_PAUSE = 1.0
# A node that has no time for a handshake sends this alert, which has no room for a hint.
NO_TIME_ALERT = "TLSV1_ALERT_INTERNAL_ERROR"
NO_TIME_PAUSE = 0.5

BROKEN_EXCHANGE = (OSError, http.client.HTTPException, json.JSONDecodeError, UnicodeDecodeError, EOFError, zlib.error)


@dataclass(frozen=True)
class Reply:
    status: int
    body: dict
    first_attempt: bool
    headers: http.client.HTTPMessage

    def error(self) -> CatalogError:
        return CatalogError(self.body.get("code", "unavailable"), self.body.get("message", f"a server answered {self.status}"))


class Nodes:
    def __init__(self, urls: list[str], credential: Callable[[], str | None], ca_file: str | None, timeout: float):
        schemes = {urlsplit(url).scheme for url in urls}
        if schemes not in ({"http"}, {"https"}):
            raise ValueError(f"expected URLs that all begin with http:// or all with https://; found {urls}")
        self._tls = ssl.create_default_context(cafile=ca_file) if schemes == {"https"} else None
        self._credential = credential
        self._timeout = timeout
        self._given = list(dict.fromkeys(urlsplit(url).netloc for url in urls))
        # The tag of the one catalog that it talks to. It changes only to a later restore. `_choosing` guards changes.
        self._tag: str | None = None
        self._choosing = threading.Lock()
        # The first is asked first. The list is replaced, never changed, because threads share it.
        self._addresses = random.sample(self._given, len(self._given))

    def call(self, path: str, deadline: float, body: bytes | None = None, headers: dict | None = None, is_walk: bool = False) -> Reply:
        """The first reply that does not ask for a retry. Raises `Unavailable` once `time.monotonic()` is `deadline`.

        A walk is a read of the past, which takes a node time in proportion to a table's commits.
        """
        headers = {"Fedcat-Nodes": "?", "Accept-Encoding": "gzip", **(headers or {})}
        # Whoever reads a credential on the wire can use it.
        if self._tls and (credential := self._credential()):
            headers["Authorization"] = f"Bearer {credential}"
        started = time.monotonic()
        if self._tag is None and len(self._given) > 1:
            self._poll(headers, deadline)
        meant = self._tag
        # What each address that was asked has named, if anything, and those that serve another catalog.
        named: dict[str, str | None] = {}
        others = set()
        patience = FIRST_PATIENCE
        sending = len(body or b"") / SENT_BYTES_PER_SECOND
        failure = None
        addresses = list(self._addresses)
        hints = []
        place = 0
        while (left := deadline - time.monotonic()) > 0:
            address = addresses[place]
            named.setdefault(address, None)
            try:
                sent = {**headers, catalog.HEADER: meant or catalog.UNKNOWN}
                status, reply_headers, answer = (
                    self._send_walk(address, path, sent, patience, deadline)
                    if is_walk
                    else self._send(address, path, body, sent, min(patience + sending * patience / FIRST_PATIENCE, left))
                )
            except BROKEN_EXCHANGE as broken:
                failure = f"{address}: {broken}"
                if getattr(broken, "reason", None) == NO_TIME_ALERT:
                    hints.append(NO_TIME_PAUSE)
            else:
                tag = reply_headers.get(catalog.HEADER)
                if meant is None and tag:
                    meant = self._choose(tag)
                if meant is not None and meant != self._tag:
                    raise Restored(meant, self._tag)
                if tag and named[address] != meant:
                    named[address] = tag
                if status == catalog.OTHER_CATALOG or tag not in (None, meant):
                    others.add(address)
                    answer = {"message": f"it serves another catalog than {meant}"}
                elif tag is None and status <= 500 and status not in catalog.TURNED_AWAY:
                    answer = {"message": f"expected the header {catalog.HEADER}; found none with status {status}"}
                elif status <= 500:
                    self._addresses = list(dict.fromkeys([address, *_listed_in(reply_headers), *self._given]))
                    return Reply(status, answer, first_attempt=failure is None, headers=reply_headers)
                elif tag:
                    # A node that cannot serve may be cut off, and its list out of date. So its nodes are only added.
                    addresses = list(dict.fromkeys([*addresses, *_listed_in(reply_headers)]))
                failure = f"{address}: {answer.get('message')}"
                if answer.get("code") == "overloaded":
                    hints.append(answer.get("retry_after_ms", 0) / 1000 or UNHINTED_PAUSE)
            place = (place + 1) % len(addresses)
            # Writers are few, and their claims would lapse during a pause.
            if body is None and len(hints) >= min(ENOUGH_REFUSALS, len(addresses)):
                time.sleep(max(0, min(min(hints) * random.uniform(1, 2), deadline - time.monotonic())))
                hints.clear()
            elif place == 0:
                time.sleep(random.uniform(LONGEST_PAUSE / 2, LONGEST_PAUSE))
            if place == 0:
                patience = min(2 * patience, LONGEST_PATIENCE)
        # Begun at the same node, the next call would fare the same.
        if meant == self._tag:
            self._addresses = addresses[place:] + addresses[:place]
        # A call that had little time may have heard a copy, and not yet the client's own nodes.
        if meant is not None and deadline - started >= self._timeout / 2:
            self._follow_restore(meant, named)
        message = f"the catalog did not answer in time ({failure or 'no node was asked'})"
        if others:
            message += (
                f". Another catalog than this client's, {meant}, is served at {', '.join(sorted(others))}. Has the cluster been replaced?"
            )
        raise Unavailable(message)

    def _poll(self, headers: dict, deadline: float) -> None:
        """Chooses the catalog, and puts the nodes that have named it first."""
        named = {}

        def ask(address: str):
            status, named[address], answer = self._ask_for_tag(address, headers, LONGEST_PATIENCE)
            return status, named[address], answer

        tag = self._choose(catalog.poll(self._given, ask, deadline))
        self._addresses = sorted(self._addresses, key=lambda address: named.get(address) != tag)

    def _choose(self, tag: str) -> str:
        """Another thread may have chosen first."""
        with self._choosing:
            self._tag = self._tag or tag
            return self._tag

    def _follow_restore(self, meant: str, named: dict[str, str | None]) -> None:
        """Nodes that were only learnt of have no say, since a read replica may outlive its cluster."""
        if any(address not in named or named[address] == meant for address in self._given):
            return
        successor = catalog.latest_restore(meant, [named[address] for address in self._given])
        if successor != meant:
            with self._choosing:
                if self._tag == meant:
                    self._tag = successor
                    self._addresses = random.sample(self._given, len(self._given))
            raise Restored(meant, successor)

    def _ask_for_tag(self, address: str, headers: dict, timeout: float) -> tuple[int | None, str | None, dict]:
        sent = {key: value for key, value in headers.items() if key == "Authorization"}
        try:
            status, reply_headers, answer = self._send(address, "/v1/clock", None, {**sent, catalog.HEADER: catalog.UNKNOWN}, timeout)
        except BROKEN_EXCHANGE as broken:
            if getattr(broken, "reason", None) == NO_TIME_ALERT:
                return 503, None, {"code": "overloaded", "retry_after_ms": 1000 * NO_TIME_PAUSE, "message": str(broken)}
            return None, None, {"message": str(broken)}
        return status, reply_headers.get(catalog.HEADER), answer

    def _send_walk(self, address: str, path: str, headers: dict, patience: float, deadline: float):
        """A walk that is given up must begin anew. So it waits for as long as the node answers other requests."""
        reply = concurrent.futures.Future()

        def left() -> float:
            return max(deadline - time.monotonic(), 0.001)

        def send():
            try:
                reply.set_result(self._send(address, path, None, headers, left()))
            except Exception as failure:
                reply.set_exception(failure)

        threading.Thread(target=send, name="fedcat-walk", daemon=True).start()
        while not concurrent.futures.wait([reply], min(patience, left())).done:
            is_at_work = time.monotonic() < deadline and self._ask_for_tag(address, headers, min(patience, left()))[0]
            if not is_at_work and not reply.done():
                raise TimeoutError("timed out")
        return reply.result()

    def _send(self, address: str, path: str, body: bytes | None, headers: dict, timeout: float):
        connection = (
            http.client.HTTPSConnection(address, timeout=timeout, context=self._tls)
            if self._tls
            else http.client.HTTPConnection(address, timeout=timeout)
        )
        try:
            connection.request("GET" if body is None else "POST", path, body, {**headers, **catalog.LEVEL})
            response = connection.getresponse()
            content = response.read()
            if response.getheader("Content-Encoding") == "gzip":
                content = gzip.decompress(content)
            answer = {} if response.status == 304 else json.loads(content)
            if not isinstance(answer, dict):
                raise http.client.HTTPException(f"expected a fedcat node; found a server that answered {response.status}")
            return response.status, response.headers, answer
        finally:
            connection.close()


def _listed_in(headers: http.client.HTTPMessage) -> list[str]:
    return [urlsplit(node.partition(";")[0]).netloc for node in headers.get("Fedcat-Nodes", "").split(",") if node]
