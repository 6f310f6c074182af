"""Builds once, and runs test classes and scripts side by side. .ci/run starts this, with the scripts on standard input."""

import argparse
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import suppress
from functools import cache
from pathlib import Path

import changes
import psutil
import results
import weights
from jobs import ROOT, Job, Script, select
from results import Result
from schedule import Schedule
from weights import Weight

BUILD = Script("build", "./mvnw --threads 1C -Dquick -DskipTests -Plong,release,ci package && .ci/fetch && bin/fedcat --version")
# Only for a job that hangs. Tests have limits of their own.
LIMIT_S = 40 * 60
USUAL_PORT = 7400


@cache
def thrifty_jdk() -> dict[str, str]:
    home = subprocess.check_output([ROOT / ".ci/thrifty-jdk"], text=True).strip()
    return {"JAVA_HOME": home, "PATH": f"{home}/bin{os.pathsep}{os.environ['PATH']}"}


def run(job: Job, cores: list[int], is_timed: bool = False) -> Result:
    """A timed job runs on the JDK as users have it."""
    environment = {**os.environ, **({} if is_timed else thrifty_jdk()), "REPORTS": str(job.output)}
    shutil.rmtree(job.output, ignore_errors=True)
    job.output.mkdir(parents=True)
    contain = [sys.executable, str(Path(__file__).with_name("contain.py")), ",".join(map(str, cores)), str(LIMIT_S)]
    try:
        printed = subprocess.check_output([*contain, str(job.output / "log"), *job.command()], cwd=job.directory, env=environment)
    except (OSError, subprocess.CalledProcessError) as cause:
        return Result(job, Weight(0, 0, 0), [results.Test(job.name, "starts", results.FAILED, detail=str(cause))])
    status, seconds, used, gib = map(float, printed.split())
    return Result(job, Weight(seconds, used / seconds, gib), results.judge(job, int(status), results.reported(job.output)))


def announce(result: Result, began: float) -> Result:
    minutes, seconds = divmod(int(time.monotonic() - began), 60)
    print(f"{minutes:2}:{seconds:02} {results.line(result)}", flush=True)
    if result.failures:
        print(results.explanation(result), flush=True)
    return result


def run_all(jobs: dict[str, Job], schedule: Schedule, began: float) -> list[Result]:
    done: list[Result] = []
    running: set[Future[Result]] = set()
    with ThreadPoolExecutor(len(jobs)) as pool:
        while len(done) < len(jobs):
            running |= {pool.submit(run, jobs[name], cores, schedule.weights[name].timed) for name, cores in schedule.start().items()}
            finished, running = wait(running, return_when=FIRST_COMPLETED)
            for future in finished:
                done.append(announce(future.result(), began))
                schedule.finish(done[-1].job.name)
    return done


def stop(*_: object) -> None:
    for container in psutil.Process().children():
        container.terminate()
    sys.exit("stopped")


def reserve_usual_port() -> socket.socket:
    """As local's Port does. Otherwise a job would take that port while the cluster of another is down."""
    marker = socket.socket(type=socket.SOCK_DGRAM)
    with suppress(OSError):
        marker.bind(("127.0.0.1", USUAL_PORT))
    return marker


def main() -> int:
    parser = argparse.ArgumentParser(".ci/run", description="Runs the tests, on the cores that it may use: taskset narrows them.")
    parser.add_argument("names", nargs="*", help="jobs such as drill, MoverIT or 'stores/*LongIT'; all by default")
    parser.add_argument("--short", action="store_true", help="leave out each *LongIT and the long scripts")
    parser.add_argument(
        "--changed", nargs="?", const="main", metavar="BASE", help="only what the changes since BASE can touch; BASE is main by default"
    )
    parser.add_argument("--list", action="store_true", help="only print their names")
    parser.add_argument("--no-build", action="store_true", help="run on what the last run built")
    parser.add_argument("--record", action="store_true", help="write what the jobs took into .ci/weights.txt")
    options = parser.parse_args()
    in_part = bool(options.short or options.changed or options.names)
    reach = changes.reach(changes.since(options.changed), changes.modules()) if options.changed else changes.Reach(everything=True)
    named = select(sys.stdin.read(), options.names, in_part)
    jobs = {job.name: job for job in named if reach.touches(job) and not (options.short and job.is_long)}
    if not jobs:
        print("None of the named jobs is left to run.")
        return 0
    if options.list:
        print(*jobs, sep="\n")
        return 0

    signal.signal(signal.SIGTERM, stop)
    began = time.monotonic()
    thrifty_jdk()
    cores = sorted(os.sched_getaffinity(0))
    done = [] if options.no_build else [announce(run(BUILD, cores), began)]
    if not any(result.failures for result in done):
        known = weights.load()
        gib = 0.9 * psutil.virtual_memory().available / 2**30
        with reserve_usual_port():
            done = run_all(jobs, Schedule({name: known.get(name, weights.guess(name)) for name in jobs}, cores, gib), began)
        if options.record:
            kept = weights.measured() if in_part else {}
            weights.record(kept | {result.job.name: result.took for result in done})
    print(results.summary(done, time.monotonic() - began))
    return int(any(result.failures for result in done))


sys.exit(main())
