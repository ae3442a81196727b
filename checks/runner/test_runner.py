"""Tests of the scheduler, the verdicts and the supervisor."""

import os
import tempfile
import unittest
from pathlib import Path

from checks.runner.__main__ import list_failures
from checks.runner.execution import JobResult, Verdict, get_verdict, run_job
from checks.runner.jobs import Job, read_job
from checks.runner.scheduler import Assignment, Scheduler


def create_job(name, cpus, memory_gb=1, seconds=10):
    return Job(name, Path(name), cpus, memory_gb, seconds)


def start_jobs(scheduler):
    return {item.job.name: item for item in iter(scheduler.start_next_job, None)}


class SchedulerTest(unittest.TestCase):
    def test_exclusive_jobs_start_first_and_share_no_cpu(self):
        jobs = [create_job(f"shared-{index}", 1, seconds=100 + index) for index in range(5)]
        scheduler = Scheduler([*jobs, create_job("exclusive", 3), create_job("idle", 0)], range(7), 100, range(9))
        started = start_jobs(scheduler)

        self.assertEqual(list(started), ["idle", "exclusive", "shared-4", "shared-3", "shared-2", "shared-1"])
        self.assertEqual(started["idle"].cpus, tuple(range(7)))
        self.assertEqual(started["exclusive"].cpus, (0, 1, 2))
        self.assertEqual(started["shared-1"].cpus, (3, 4, 5, 6))
        self.assertEqual(len({item.base_port for item in started.values()}), len(started))
        scheduler.finish_job(started["exclusive"])
        self.assertEqual(start_jobs(scheduler)["shared-0"].cpus, (0, 1, 2))

    def test_exclusive_job_keeps_the_fourth_cpu_of_its_group(self):
        scheduler = Scheduler([create_job("exclusive", 3), create_job("shared", 1)], range(4), 100, range(9))
        self.assertEqual(list(start_jobs(scheduler)), ["exclusive"])

    def test_two_spare_cpus_run_small_jobs_while_exclusive_jobs_wait(self):
        jobs = [create_job(f"{kind}-{index}", cpus) for kind, cpus in [("own", 3), ("small", 1)] for index in range(3)]
        started = start_jobs(Scheduler(jobs, range(5), 100, range(9)))
        expected = {"own-0": (0, 1, 2), "small-0": (3, 4), "small-1": (3, 4)}
        self.assertEqual({name: item.cpus for name, item in started.items()}, expected)

    def test_memory_and_ports_limit_the_jobs(self):
        jobs = [create_job(str(index), 0.5, memory_gb=2) for index in range(6)]
        self.assertEqual(len(start_jobs(Scheduler(jobs, range(3), 5, range(9)))), 2)
        self.assertEqual(len(start_jobs(Scheduler(jobs, range(3), 100, range(3)))), 3)

    def test_job_larger_than_the_machine_runs_alone(self):
        scheduler = Scheduler([create_job("large", 12, memory_gb=20), create_job("small", 1.5)], [0], 8, range(9))
        started = start_jobs(scheduler)
        self.assertEqual(list(started), ["large"])
        scheduler.finish_job(started["large"])
        self.assertEqual(list(start_jobs(scheduler)), ["small"])


class VerdictTest(unittest.TestCase):
    def test_timeout_and_uncaught_exception_are_failed_set_ups(self):
        self.assertEqual(get_verdict(None, ""), Verdict.SETUP)
        self.assertEqual(get_verdict(1, "Traceback"), Verdict.SETUP)
        self.assertEqual(get_verdict(1, "BUG"), Verdict.SHOWS)

    def test_expected_failure_must_complete_its_set_up(self):
        results = [JobResult(create_job("open", 1), verdict, "", 0, 0, 0) for verdict in Verdict]
        self.assertEqual([result.verdict for result in list_failures(results, {"open"})], [Verdict.SETUP])
        self.assertEqual(len(list_failures(results, set())), 2)

    def test_script_needs_a_declaration_and_leaves_no_process(self):
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, "script.py")
            source = "import subprocess\nprint(subprocess.Popen(['sleep', '100'], start_new_session=True).pid)\n"
            path.write_text(source)
            self.assertRaises(ValueError, read_job, path)
            path.write_text("# resources: cpus=1 memory_gb=1 seconds=1\n" + source)
            assignment = Assignment(read_job(path), tuple(os.sched_getaffinity(0)), 0)
            result = run_job(assignment, "launcher", [], {}, Path(directory))

        self.assertEqual(result.verdict, Verdict.HOLDS)
        self.assertFalse(Path("/proc", result.output).exists())
