"""Commands of an earlier release. The runner builds each one that a script names."""

import contextlib
import subprocess


def release(commit: str) -> contextlib.AbstractContextManager[None]:
    """Within it, bin/fedcat is that release's."""
    return contextlib.chdir(subprocess.check_output(["harness/upgrade/release", commit], text=True).strip())
