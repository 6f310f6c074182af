"""Claims and named pins that a thread renews. Use them in `with`, which releases them."""

import threading
import time
from collections.abc import Callable

from .outcome import Outcome, Refused, Saved, Unknown

RENEWALS_PER_LIFETIME = 3
PAUSE_AFTER_FAILURE = 0.1
PAUSE_AFTER_ERROR = 1.0

Submit = Callable[[str, dict], Outcome]


class _Held:
    """`lost` is set when a renewal finds that it has ended, or when renewals have been turned away for its lifetime."""

    def __init__(self, renew: Callable[[], Outcome], release: Callable[[], Outcome], ttl_ms: int):
        self.lost = threading.Event()
        self._renew = renew
        self._release = release
        self._stopped = threading.Event()
        threading.Thread(target=self._keep, args=[ttl_ms / 1000], name="fedcat-renewal", daemon=True).start()

    def stop_renewing(self) -> None:
        """Leaves it to expire."""
        self._stopped.set()

    def release(self) -> Outcome:
        self.stop_renewing()
        return self._release()

    def __enter__(self):
        return self

    def __exit__(self, *failure) -> None:
        if self.lost.is_set():
            return
        self.release()

    def _keep(self, lifetime: float) -> None:
        pause = lifetime / RENEWALS_PER_LIFETIME
        # An outage does not count, since the catalog clock stands still during one.
        counted_from = time.monotonic()
        while not self._stopped.wait(pause):
            try:
                outcome = self._renew()
            except Exception:
                # A credential or a grant may be in the middle of being replaced.
                if time.monotonic() - counted_from > lifetime:
                    return self._lose()
                pause = min(PAUSE_AFTER_ERROR, lifetime / RENEWALS_PER_LIFETIME)
                continue
            # A renewal for too long leaves the pin with the time that it had.
            is_over = isinstance(outcome, Refused) and outcome.code not in ("over_budget", "forbidden")
            if is_over or (isinstance(outcome, Saved) and outcome.receipt.get("ended")):
                return self._lose()
            if isinstance(outcome, (Saved, Unknown)):
                counted_from = time.monotonic()
            # The catalog clock stands still without a majority, so it may well be live yet.
            pause = PAUSE_AFTER_FAILURE if isinstance(outcome, Unknown) else lifetime / RENEWALS_PER_LIFETIME

    def _lose(self) -> None:
        if not self._stopped.is_set():
            self.lost.set()


class HeldClaim(_Held):
    """Holding one proves nothing: it may end at any moment, and only the check at commit keeps a stale holder out."""

    def __init__(self, submit: Submit, claim: dict):
        self.token: int = claim["token"]
        super().__init__(
            lambda: submit("/v1/claims/renew", {"tokens": [self.token]}),
            lambda: submit("/v1/claims/release", {"token": self.token}),
            claim["ttl_ms"],
        )


class PinName(str):
    """A pin's name, which remembers which pin of that name it came from. Once that has expired, another job may use the name."""

    reference: str


class HeldPin(_Held):
    """Keeps one version readable. Pass its `name` to `Client.cut`."""

    def __init__(self, submit: Submit, pin: dict, ttl_ms: int):
        self.name = PinName(pin["name"])
        self.name.reference = f"{pin['name']}@{pin['token']}"
        self.version: int = pin["version"]
        super().__init__(
            lambda: submit("/v1/pins/renew", {"name": self.name.reference, "ttl_ms": ttl_ms}),
            lambda: submit("/v1/pins/release", {"name": self.name.reference}),
            ttl_ms,
        )
