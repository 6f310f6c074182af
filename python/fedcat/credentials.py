"""The credential that the environment gives."""

import os
from pathlib import Path


def current_credential() -> str | None:
    """The file is read for each request, so that a short-lived credential can be replaced under a running job."""
    file = os.environ.get("FEDCAT_CREDENTIAL_FILE")
    return os.environ.get("FEDCAT_CREDENTIAL") or (Path(file).read_text().strip() if file else None)
