"""A client of the fedcat catalog, for scheduled jobs. It needs only the standard library. `fedcat.sql` runs SQL."""

from .client import Client
from .cut import Cut, Source, Table
from .errors import CatalogError, Unavailable
from .held import HeldClaim, HeldPin
from .outcome import Outcome, Refused, Saved, Unknown

__all__ = [
    "CatalogError",
    "Client",
    "Cut",
    "HeldClaim",
    "HeldPin",
    "Outcome",
    "Refused",
    "Saved",
    "Source",
    "Table",
    "Unavailable",
    "Unknown",
]
