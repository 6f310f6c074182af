"""The exceptions that DB-API names."""

import contextlib
import re
from collections.abc import Iterator

import pyarrow as pa
from pyarrow import flight

_WRAPPING = re.compile(r"^Flight (?:returned|RPC failed).*? with message: |\. (?:gRPC client debug|Client) context.*", re.DOTALL)


class Warning(Exception):
    pass


class Error(Exception):
    pass


class InterfaceError(Error):
    pass


class DatabaseError(Error):
    pass


class DataError(DatabaseError):
    pass


class OperationalError(DatabaseError):
    pass


class IntegrityError(DatabaseError):
    pass


class InternalError(DatabaseError):
    pass


class ProgrammingError(DatabaseError):
    pass


class NotSupportedError(DatabaseError):
    pass


@contextlib.contextmanager
def translating(in_doubt: str = "") -> Iterator[None]:
    """`in_doubt` goes before the message of a failure that is no refusal."""
    try:
        yield
    except (pa.ArrowInvalid, pa.ArrowKeyError, flight.FlightUnauthorizedError) as refusal:
        if "header fedcat-autocommit" in _message(refusal):
            raise NotSupportedError("a statement is saved at once, and cannot be rolled back. If that is meant, use autocommit") from None
        raise ProgrammingError(_message(refusal)) from refusal
    except flight.FlightUnauthenticatedError as refusal:
        raise OperationalError(_message(refusal)) from refusal
    except (flight.FlightError, pa.ArrowException, OSError) as failure:
        raise OperationalError(in_doubt + _message(failure)) from failure


def _message(failure: BaseException) -> str:
    return _WRAPPING.sub("", str(failure.args[0] if failure.args else failure))
