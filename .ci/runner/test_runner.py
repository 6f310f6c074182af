"""A runner that lost a job or a failure would pass anything."""

import os
import socket
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import changes
import jobs
import psutil
from changes import Module
from jobs import Job, Script, When
from results import FAILED, PASSED, SKIPPED, Test, judge, reported
from schedule import Schedule
from weights import Weight

CLASS = jobs.TestClass("module/SomeIT", "module", "io.fedcat.SomeIT")


def verdicts(job: Job, status: int, *tests: tuple[str, str]) -> list[str]:
    return [test.verdict for test in judge(job, status, [Test(owner, "test", verdict) for owner, verdict in tests])]


class Selecting(unittest.TestCase):
    def test_each_class_runs_in_the_queue_or_under_the_readme(self) -> None:
        readme, *queued = jobs.select("readme whole true", [])
        assert isinstance(readme, Script)
        run = [job.qualified for job in queued if isinstance(job, jobs.TestClass)] + list(readme.classes)
        self.assertEqual(set(run), {test.qualified for test in jobs.test_classes()})
        self.assertIn("io.fedcat.catalog.FenceTest", readme.classes)
        self.assertIn("stores/kafka/KafkaLongIT", [job.name for job in queued])

    def test_an_unknown_name_is_refused(self) -> None:
        self.assertRaises(SystemExit, jobs.select, "", ["FenceTest", "NoSuchIT"])

    def test_a_part_runs_each_class_in_place_of_the_readme(self) -> None:
        part = jobs.select("readme whole true\nlint always true\npython short true\ndrill whole true", [], in_part=True)
        self.assertEqual(part[3:], jobs.test_classes())
        short = [job.name for job in part if not job.is_long]
        self.assertEqual(short, ["lint", "python", *(job.name for job in part[3:] if not job.name.endswith("LongIT"))])


class Changing(unittest.TestCase):
    GRAPH = {
        "low": Module(frozenset(), frozenset()),
        "middle": Module(frozenset({"low"}), frozenset({"low"})),
        "middle/inner": Module(frozenset(), frozenset(), shares_its_tests=True),
        "tester": Module(frozenset(), frozenset({"middle", "middle/inner"})),
        "above-tester": Module(frozenset({"tester"}), frozenset({"tester"})),
        changes.PROGRAM: Module(frozenset({"middle"}), frozenset({"middle"})),
    }
    SCRIPTS = [Script("lint", "true", when=When.ALWAYS), Script("checks", "./mvnw"), Script("roll", "harness/upgrade/roll")]

    def touched(self, *changed: str) -> set[str]:
        every = [*self.SCRIPTS, *(jobs.TestClass(module, module, "") for module in self.GRAPH)]
        return {job.name for job in every if changes.reach(changed, self.GRAPH).touches(job)}

    def test_a_module_touches_those_above_it_but_not_through_their_tests(self) -> None:
        self.assertEqual(self.touched("low/src/main/A.java"), {"low", "middle", "tester", changes.PROGRAM, "lint", "checks", "roll"})
        self.assertEqual(self.touched("tester/pom.xml"), {"tester", "above-tester", "lint", "checks"})

    def test_a_test_touches_its_module_and_those_that_share_it(self) -> None:
        self.assertEqual(self.touched("low/src/test/ATest.java"), {"low", "lint", "checks"})
        self.assertEqual(self.touched("middle/inner/src/test/ATest.java"), {"middle/inner", "tester", "lint", "checks"})

    def test_a_script_touches_its_folder_and_the_journal_nothing(self) -> None:
        self.assertEqual(self.touched("harness/upgrade/roll"), {"lint", "roll"})
        self.assertEqual(self.touched("journal/runs/a.json"), {"lint"})

    def test_any_other_file_touches_everything(self) -> None:
        for name in "pom.xml", "bin/fedcat", "removed-module/pom.xml":
            self.assertEqual(len(self.touched(name)), len(self.GRAPH) + len(self.SCRIPTS))

    def test_a_guide_touches_the_tests_that_run_it(self) -> None:
        self.assertIn("cli", changes.reach(["docs/querying.md"], changes.modules()).modules)

    def test_the_real_poms_lead_from_the_model_to_the_program_and_not_back(self) -> None:
        graph = changes.modules()
        self.assertLessEqual({test.module for test in jobs.test_classes()}, set(graph))
        self.assertTrue(changes.reach(["model/pom.xml"], graph).program)
        self.assertNotIn("catalog", changes.reach(["cli/pom.xml"], graph).modules)

    def test_an_unknown_base_is_refused(self) -> None:
        self.assertRaises(SystemExit, changes.since, "no-such-commit")


class Judging(unittest.TestCase):
    def test_a_class_fails_if_it_ran_no_test(self) -> None:
        self.assertEqual(verdicts(CLASS, 0), [FAILED])
        self.assertEqual(verdicts(CLASS, 0, ("io.fedcat.SomeIT", SKIPPED)), [SKIPPED, FAILED])

    def test_a_bad_exit_fails_although_every_test_passed(self) -> None:
        self.assertEqual(verdicts(CLASS, 137, ("io.fedcat.SomeIT", PASSED)), [PASSED, FAILED])

    def test_a_script_counts_as_one_test(self) -> None:
        self.assertEqual([verdicts(Script("script", ""), status) for status in (0, 1)], [[PASSED], [FAILED]])

    def test_a_script_fails_if_it_left_out_one_of_its_classes(self) -> None:
        self.assertEqual(verdicts(Script("script", "", frozenset("AB")), 0, ("A$Nested", PASSED)), [PASSED, FAILED])

    def test_failures_errors_and_torn_reports_are_failures(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            cases = "".join(f"<testcase>{inner}</testcase>" for inner in ("", "<failure/>", "<error/>", "<skipped/>"))
            Path(directory, "TEST-a.xml").write_text(f"<testsuite>{cases}</testsuite>")
            Path(directory, "TEST-b.xml").write_text("<testsuite>")
            self.assertEqual([test.verdict for test in reported(Path(directory))], [PASSED, FAILED, FAILED, SKIPPED, FAILED])


class Scheduling(unittest.TestCase):
    def test_all_run_and_timed_jobs_share_no_core_on_any_machine(self) -> None:
        weights = {f"job{n}": Weight(n, 1 + n % 5, n % 7, timed=n % 6 == 0) for n in range(1, 60)}
        for count in 1, 2, 3, 4, 7, 32:
            schedule, started = Schedule(weights, list(range(count)), gib=count), []
            while schedule.waiting or schedule.running:
                started += list(schedule.start())
                for name, cores in schedule.running.items():
                    others = {core for other, its in schedule.running.items() if other != name for core in its}
                    self.assertFalse(weights[name].timed and others & set(cores))
                schedule.finish(next(iter(schedule.running)))
            self.assertCountEqual(started, weights)


class Containing(unittest.TestCase):
    def contain(self, limit_s: int, script: str) -> tuple[str, str]:
        with tempfile.NamedTemporaryFile("r") as log:
            core = str(min(os.sched_getaffinity(0)))
            command = [sys.executable, str(Path(__file__).with_name("contain.py")), core, str(limit_s), log.name]
            return subprocess.check_output([*command, "sh", "-c", script], text=True).split()[0], log.read()

    def test_a_detached_process_ends_with_its_job(self) -> None:
        status, pid = self.contain(600, "setsid sleep 600 & echo $!; exit 3")
        self.assertEqual(status, "3")
        self.assertFalse(psutil.pid_exists(int(pid)))

    def test_two_jobs_that_run_alone_can_use_one_port(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as held:
            bind = f"import socket; socket.create_server({held.getsockname()})"
            done = subprocess.run([jobs.ROOT / ".ci/alone", sys.executable, "-c", bind], text=True, capture_output=True)
        if "gives no network namespace" in done.stderr:
            self.skipTest(done.stderr)
        self.assertEqual(done.returncode, 0, done.stderr)

    def test_a_job_that_hangs_fails(self) -> None:
        self.assertEqual(self.contain(1, "sleep 600")[0], "124")
