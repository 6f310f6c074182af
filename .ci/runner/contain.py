"""Runs one job on some cores, ends whatever it leaves behind, and says what it took.

    contain.py CORES LIMIT_S LOG COMMAND...

It prints the command's exit status, the seconds, the processor seconds and the peak GiB of all its processes together.
"""

import ctypes
import os
import signal
import subprocess
import sys
import time
from contextlib import suppress

import psutil

PR_SET_CHILD_SUBREAPER = 36
TIMED_OUT = 124


def resident_gib() -> float:
    total = 0.0
    for process in psutil.Process().children(recursive=True):
        with suppress(psutil.Error):
            total += process.memory_info().rss
    return total / 2**30


def end_descendants() -> None:
    while left := psutil.Process().children(recursive=True):
        for process in left:
            with suppress(psutil.Error):
                process.kill()
        with suppress(ChildProcessError):
            os.wait()


def stop(*_: object) -> None:
    """A signal to the runner's whole group arrives twice, and the second must not cut the cleaning short."""
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    sys.exit(1)


def main(cores: str, limit_s: str, log: str, *command: str) -> None:
    # Nodes detach from whoever starts them. This makes them our children, to be counted and ended.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    os.sched_setaffinity(0, map(int, cores.split(",")))
    signal.signal(signal.SIGTERM, stop)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
    began = sampled = time.monotonic()
    status, peak = None, 0.0
    try:
        with open(log, "w") as out:
            job = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=out,
                start_new_session=True,
                preexec_fn=lambda: signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGCHLD]),
            )
        while status is None and time.monotonic() - began < float(limit_s):
            # At once, since a test that waits for a node to end would take its zombie for the node.
            pid, ended = os.waitpid(-1, os.WNOHANG)
            if pid == job.pid:
                status = os.waitstatus_to_exitcode(ended)
            elif not pid:
                signal.sigtimedwait([signal.SIGCHLD], 1)
            if time.monotonic() - sampled > 3:
                peak, sampled = max(peak, resident_gib()), time.monotonic()
    finally:
        end_descendants()
    used = os.times()
    print(TIMED_OUT if status is None else status, time.monotonic() - began, used.children_user + used.children_system, peak)


if __name__ == "__main__":
    main(*sys.argv[1:])
