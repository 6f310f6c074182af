"""How a request ended. A job that takes `Unknown` for `Refused` deletes files that a table may show."""

from dataclasses import dataclass
from typing import NoReturn

from .errors import CatalogError, Unavailable


@dataclass(frozen=True)
class Saved:
    """A majority holds it. Every cut asked for from now on includes it."""

    receipt: dict

    def or_raise(self) -> dict:
        return self.receipt


@dataclass(frozen=True)
class Refused:
    """No attempt under this id took effect, and none will."""

    code: str
    message: str

    def or_raise(self) -> NoReturn:
        raise CatalogError(self.code, self.message)


@dataclass(frozen=True)
class Unknown:
    """It may have applied, or may yet. Keep what was staged, and send it again under `request_id`.

    If the id is `forgotten`, no retry will tell, and none will take effect. Read a cut to find out.
    """

    request_id: str
    forgotten: bool
    message: str

    def or_raise(self) -> NoReturn:
        raise Unavailable(f"the outcome of request {self.request_id} is unknown: {self.message}")


Outcome = Saved | Refused | Unknown


def outcome_of(body: dict) -> Outcome:
    if body["outcome"] == "saved":
        return Saved(body["receipt"])
    if body["outcome"] == "refused":
        return Refused(body["code"], body["message"])
    return Unknown(body["id"], body["forgotten"], body["message"])
