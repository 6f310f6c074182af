"""Which catalog a client talks to. An address does not say: another cluster may have taken a dead node's port."""

import queue
import threading
import time
from collections import Counter
from collections.abc import Callable

from .errors import CatalogError, Unavailable

HEADER = "Fedcat-Catalog"
UNKNOWN = "?"
OTHER_CATALOG = 421
# With these a proxy, or a node that has not looked at its catalog, refuses a request. Others, such as 408 and 500, may follow one that was passed on.
TURNED_AWAY = (400, 401, 403, 405, 407, 411, 413, 414, 415, 422, 431)
# The newest format level whose tables this client reads correctly.
LEVEL = {"Fedcat-Level": "18"}

# How long a new client waits for all its addresses before it believes a minority of them, in seconds.
POLL_PATIENCE = 2.0
POLL_PAUSE_STEP = 0.01
LONGEST_POLL_PAUSE = 0.25

# Gives the status, the tag and the body of an address's answer. The status is None if there was none.
Ask = Callable[[str], tuple[int | None, str | None, dict]]


def latest_restore(own: str, named: list[str | None]) -> str:
    """A tag is the catalog's id, and the version with which its last restore began."""
    prefix = own.partition("-")[0] + "-"
    return max((tag for tag in [own, *named] if tag and tag.startswith(prefix)), key=lambda tag: int(tag[len(prefix) :]))


def poll(addresses: list[str], ask: Ask, deadline: float) -> str:
    """The tag that most addresses name. Failing that, the only one, unless more nodes than name it wait for a majority."""
    answers = queue.SimpleQueue()
    done = threading.Event()

    def keep_asking(address: str) -> None:
        pause = 0.0
        while not done.wait(pause):
            status, tag, body = ask(address)
            answers.put((address, status, tag, body))
            if tag or status in (401, 403):
                return
            pause = min(pause + POLL_PAUSE_STEP, LONGEST_POLL_PAUSE)
            if body.get("code") == "overloaded":
                pause = body.get("retry_after_ms", 1000) / 1000

    waited_enough_at = min(time.monotonic() + POLL_PATIENCE, (time.monotonic() + deadline) / 2)
    named, denials, unnamed = {}, {}, {}
    failure = "no node answered"
    try:
        for address in addresses:
            threading.Thread(target=keep_asking, args=[address], name="fedcat-poll", daemon=True).start()
        while (now := time.monotonic()) < deadline:
            votes = Counter(named.values()).most_common()
            waiting = sum(status == 503 for status in unnamed.values())
            heard_all = now >= waited_enough_at or len(named) + len(denials) + len(unnamed) - waiting == len(addresses)
            if votes and 2 * votes[0][1] > len(addresses):
                return votes[0][0]
            if 2 * len(denials) > len(addresses) or (heard_all and denials):
                denial = next(iter(denials.values()))
                raise CatalogError(denial.get("code", "forbidden"), denial.get("message", ""))
            if heard_all and len(votes) == 1 and waiting <= len(named):
                return votes[0][0]
            try:
                address, status, tag, body = answers.get(timeout=(waited_enough_at if now < waited_enough_at else deadline) - now)
            except queue.Empty:
                continue
            unnamed.pop(address, None)
            if tag:
                named[address] = tag
            elif status in (401, 403):
                denials[address] = body
            else:
                unnamed[address] = status
                failure = f"{address}: {body.get('message')}"
    finally:
        done.set()
    if named:
        failure = f"expected most of the given URLs to name one catalog; found {named}, and none yet at {list(unnamed)}"
    raise Unavailable(f"the catalog did not answer in time ({failure})")
