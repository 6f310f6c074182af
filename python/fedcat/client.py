import json
import os
import socket
import time
from typing import NamedTuple
from urllib.parse import urlencode

from . import catalog
from .credentials import current_credential
from .cut import Cut, cut_of
from .errors import Restored, Unavailable
from .held import HeldClaim, HeldPin, PinName
from .ids import RequestIds
from .nodes import Nodes
from .outcome import Outcome, Unknown, outcome_of
from .turns import Turns

MAX_HELD_CUTS = 64
# A retry must repeat its commit exactly, so the author must not change when a job is restarted or moved to another host.
DEFAULT_AUTHOR = "python"


class _HeldCut(NamedTuple):
    etag: str
    # As text, because the caller may change the lists and dicts that its cut has.
    tables: str
    version: int
    pinned_for_ms: int
    sent_at: float

    def body(self) -> dict:
        return {"version": self.version, "pinned_for_ms": self.pinned_for_ms, "tables": json.loads(self.tables)}


class Client:
    """A client that threads may share. It keeps no connection open, so it needs no closing. Times are in seconds.

    `urls` names any of the nodes, between commas. `name` is recorded as the author of commits and the holder of claims
    and pins. `timeout` is how long a request tries node after node. What is left out comes from the environment:
    FEDCAT_URL, FEDCAT_CREDENTIAL or FEDCAT_CREDENTIAL_FILE, and FEDCAT_CA_FILE.
    """

    def __init__(
        self,
        urls: str | None = None,
        *,
        name: str | None = None,
        timeout: float = 10,
        credential: str | None = None,
        ca_file: str | None = None,
    ):
        urls = urls or os.environ.get("FEDCAT_URL")
        if not urls:
            raise ValueError("expected the catalog's URL, as an argument or in FEDCAT_URL; found none")
        self._nodes = Nodes(
            [url.strip() for url in urls.split(",")],
            lambda: credential or current_credential(),
            ca_file or os.environ.get("FEDCAT_CA_FILE"),
            timeout,
        )
        self._author = name or DEFAULT_AUTHOR
        self._holder = name or f"{socket.gethostname()}-{os.getpid()}"
        self._timeout = timeout
        self._cutting = Turns()
        self._highest_version = 0
        self._tag_of_cuts: str | None = None
        # By path, the last cut, with the least recently used first. `_cutting` guards it.
        self._held: dict[str, _HeldCut] = {}
        self._ids = RequestIds(lambda: self._get("/v1/clock", time.monotonic())["clock_ms"])

    def cut(self, *tables: str, pin: str | None = None) -> Cut:
        """The tables at one version: that of a named pin, or else one that has every commit saved before this call."""
        asked_at = time.monotonic()
        query = [("table", table) for table in tables]
        if isinstance(pin, PinName):
            pin = pin.reference
        if pin is not None:
            return cut_of(self._get("/v1/cut?" + urlencode([*query, ("pin", pin)]), asked_at, is_walk=True), asked_at)
        # Reads that do not overlap cannot go back in version, whichever nodes serve them.
        with self._cutting.mine(asked_at + self._timeout):
            cut = cut_of(self._fresh_cut("/v1/cut?" + urlencode(query), asked_at), asked_at)
            if cut.version < self._highest_version:
                raise Unavailable(
                    f"expected version {self._highest_version} or later, which this client has seen; "
                    f"found {cut.version}. Has the cluster been replaced?"
                )
            self._highest_version = cut.version
            return cut

    def commit(self, *changes: dict, request_id: str | None = None) -> Outcome:
        """Applies the changes together or not at all. To settle an `Unknown`, send them again under its id."""
        return self._submit("/v1/commits", {"author": self._author, "changes": changes}, request_id)

    def claim(self, table: str, source: str, kind: str, *, lanes: str | None = None, ttl: float = 15, force: bool = False) -> HeldClaim:
        """Claims lanes such as "0-63,70", or all, to "write" or "move". `force` takes them over. Raises unless granted."""
        request = {"table": table, "source": source, "kind": kind, "lanes": lanes, "force": force}
        receipt = self._submit("/v1/claims", {**request, "holder": self._holder, "ttl_ms": round(1000 * ttl)}).or_raise()
        return HeldClaim(self._submit, receipt["claim"])

    def pin(self, name: str, *, version: int | None = None, ttl: float = 600) -> HeldPin:
        """Pins a version from the horizon on, or the newest. Raises unless it is pinned."""
        request = {"name": name, "version": version, "holder": self._holder, "ttl_ms": round(1000 * ttl)}
        return HeldPin(self._submit, self._submit("/v1/pins", request).or_raise()["pin"], request["ttl_ms"])

    def new_request_id(self) -> str:
        """For a job that writes the id down before it commits, so that it can learn the outcome after a crash."""
        return self._ids.new()

    def _fresh_cut(self, path: str, asked_at: float) -> dict:
        """Asks conditionally, so that a node sends only a newer version and pin if the tables have not changed."""
        held = self._held.get(path)
        # A request that was sent while this call waited for its turn answers it too, so a long line soon clears.
        if held and held.sent_at > asked_at and held.version >= self._highest_version:
            return held.body()
        self._held.pop(path, None)
        headers = {"If-None-Match": held.etag} if held else None
        sent_at = time.monotonic()
        try:
            reply = self._nodes.call(path, asked_at + self._timeout, headers=headers)
            # Another call, such as a renewal, may have followed the restore. A reader must hear of it all the same.
            tag = reply.headers.get(catalog.HEADER, self._tag_of_cuts)
            if self._tag_of_cuts not in (None, tag):
                raise Restored(self._tag_of_cuts, tag)
        except Restored:
            self._tag_of_cuts = None
            self._held.clear()
            raise
        self._tag_of_cuts = tag
        if held and reply.status == 304:
            version, pinned_for_ms = int(reply.headers["Fedcat-Version"]), int(reply.headers["Fedcat-Pinned-For-Ms"])
            held = held._replace(version=version, pinned_for_ms=pinned_for_ms, sent_at=sent_at)
            body = held.body()
        elif reply.status == 200:
            body = reply.body
            held = _HeldCut(reply.headers["ETag"], json.dumps(body["tables"]), body["version"], body["pinned_for_ms"], sent_at)
        else:
            raise reply.error()
        self._held[path] = held
        if len(self._held) > MAX_HELD_CUTS:
            del self._held[next(iter(self._held))]
        return body

    def _get(self, path: str, asked_at: float, is_walk: bool = False) -> dict:
        reply = self._nodes.call(path, asked_at + self._timeout, is_walk=is_walk)
        if reply.status != 200:
            raise reply.error()
        return reply.body

    def _submit(self, path: str, request: dict, request_id: str | None = None) -> Outcome:
        body = json.dumps({key: value for key, value in request.items() if value is not None}).encode()
        is_new = request_id is None
        try:
            sent_id = self._ids.to_send(request_id) if request_id else self.new_request_id()
            if sent_id is None:
                return Unknown(request_id, True, "only the client that made this id could send it; read a cut to see what took effect")
            request_id = sent_id
            headers = {"Idempotency-Key": request_id, "Content-Type": "application/json"}
            reply = self._nodes.call(path, time.monotonic() + self._timeout, body, headers)
        except Restored as restored:
            # It was meant for the old catalog, so the restored one must not take it.
            return Unknown(request_id or self._ids.from_last_reading(), False, restored.message)
        except Unavailable as silence:
            return Unknown(request_id or self._ids.for_unsent(), False, silence.message)
        if "outcome" in reply.body:
            return outcome_of(reply.body)
        # An error speaks only of its own attempt. Unless every attempt must have met it, an earlier one may have applied.
        if (is_new and reply.first_attempt) or reply.error().code in ("malformed", "too_large", "id_reused"):
            raise reply.error()
        return Unknown(request_id, False, str(reply.error()))
