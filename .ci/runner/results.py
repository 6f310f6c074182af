"""What came of each job, by its exit status and its tests' reports."""

from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

from jobs import Job, Script, TestClass
from weights import Weight

PASSED, FAILED, SKIPPED = "passed", "failed", "skipped"


@dataclass(frozen=True)
class Test:
    owner: str
    name: str
    verdict: str
    seconds: float = 0
    detail: str = ""


@dataclass(frozen=True)
class Result:
    job: Job
    took: Weight
    tests: list[Test]

    @property
    def failures(self) -> list[Test]:
        return [test for test in self.tests if test.verdict == FAILED]


def reported(directory: Path) -> list[Test]:
    tests = []
    for report in sorted(directory.glob("TEST-*.xml*")):
        try:
            suite = ElementTree.parse(report).getroot()
        except ElementTree.ParseError as cause:
            tests.append(Test(report.name, "has a report that can be read", FAILED, detail=str(cause)))
            continue
        # Maven names a report after its class, but gives some tests a shortened or numbered class name.
        named = suite.get("name", "")
        for case in suite.findall("testcase"):
            owner = named if named.startswith("io.fedcat.") else case.get("classname", "")
            faults = case.findall("failure") + case.findall("error")
            verdict = FAILED if faults else PASSED if case.find("skipped") is None else SKIPPED
            detail = "\n".join(fault.text or fault.get("message") or "" for fault in faults)
            tests.append(Test(owner, case.get("name", ""), verdict, float(case.get("time", "0").replace(",", "")), detail))
    return tests


def judge(job: Job, status: int, tests: list[Test]) -> list[Test]:
    """The tests, and a failure for whatever else went wrong. A script without reports counts as one test."""
    ran = {test.owner.partition("$")[0] for test in tests if test.verdict != SKIPPED}
    unrun = job.classes - ran if isinstance(job, Script) else {job.name} if isinstance(job, TestClass) and not ran else set()
    tests = tests + [Test(owner, "runs a test", FAILED) for owner in sorted(unrun)]
    if status and not any(test.verdict == FAILED for test in tests):
        return tests + [Test(job.name, f"exits with 0, not with {status}", FAILED)]
    return tests or [Test(job.name, "exits with 0", PASSED)]


def line(result: Result) -> str:
    took = result.took
    return (
        f"{'FAILED' if result.failures else 'ok':6} {result.job.name:52} {len(result.tests):4} tests "
        f"{took.seconds:5.0f} s {took.seconds * took.cores:5.0f} processor s {took.gib:4.1f} GiB"
    )


def explanation(result: Result) -> str:
    log = result.job.output / "log"
    lines = []
    for test in result.failures[:20]:
        lines += [f"- {test.owner} {test.name}", *test.detail.strip().splitlines()[:25]]
    if not all(test.detail for test in result.failures):
        lines += log.read_text(errors="replace").splitlines()[-60:]
    return "\n".join(f"    {it[:400]}" for it in [*lines, f"The whole output is in {log}"])


def summary(results: list[Result], seconds: float) -> str:
    tests = [test for result in results for test in result.tests]
    counts = Counter(test.verdict for test in tests)
    failed = [result for result in results if result.failures]
    slow_jobs = sorted(results, key=lambda result: -result.took.seconds)[:15]
    slow_tests = sorted(tests, key=lambda test: -test.seconds)[:15]
    used = sum(result.took.seconds * result.took.cores for result in results)
    return "\n".join(
        [
            "\nThe slowest jobs:",
            *map(line, slow_jobs),
            "\nThe slowest tests:",
            *(f"{test.seconds:5.0f} s  {test.owner} {test.name}" for test in slow_tests),
            "",
            *(f"skipped  {test.owner} {test.name}" for test in tests if test.verdict == SKIPPED),
            *(f"FAILED   {test.owner} {test.name}" for result in failed for test in result.failures),
            *([f"To debug those: .ci/run {' '.join(result.job.name for result in failed)}"] if failed else []),
            f"{len(results)} jobs took {seconds / 60:.1f} minutes and {used:.0f} processor seconds. Their logs are in target/ci.",
            f"{counts[PASSED]} passed, {counts[FAILED]} failed",
        ]
    )
