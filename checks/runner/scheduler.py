"""Assigns CPUs, memory and ports to jobs. It does no I/O."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from checks.runner.jobs import Job

# The scripts' limits were set on 3 CPUs, and a JVM sizes its thread pools by the CPUs that it may use.
CPUS_PER_GROUP = 3
PORTS_PER_JOB = 200


@dataclass(frozen=True)
class Assignment:
    job: Job
    cpus: tuple[int, ...]
    base_port: int


class Scheduler:
    """Divides the CPUs into groups of about CPUS_PER_GROUP.

    A job that declares that many CPUs or more gets whole groups, and starts first. Smaller jobs share a group up to
    its size. A job that declares 0 runs at idle priority on all CPUs. Within each kind, the longest starts first.
    Two CPUs that are left over form a small group, on which small jobs run from the start.
    """

    def __init__(self, jobs: Iterable[Job], cpus: Sequence[int], memory_gb: float, base_ports: Sequence[int]) -> None:
        group_count = max(1, len(cpus) // CPUS_PER_GROUP)
        end_index = len(cpus) - 2 if len(cpus) == group_count * CPUS_PER_GROUP + 2 else len(cpus)
        bounds = [index * end_index // group_count for index in range(group_count + 1)]
        self.groups = [tuple(cpus[bounds[index] : bounds[index + 1]]) for index in range(group_count)]
        self.small_groups = [tuple(cpus[end_index:])] if end_index < len(cpus) else []
        self.cpus, self.memory_gb, self.base_ports = tuple(cpus), memory_gb, base_ports
        self.pending = sorted(jobs, key=lambda job: (job.cpus > 0, -self.count_groups(job), -job.seconds, job.name))
        self.running: list[Assignment] = []

    def count_groups(self, job: Job) -> int:
        """Returns the number of groups that job has to itself."""
        return min(len(self.groups), math.ceil(job.cpus / CPUS_PER_GROUP)) if job.cpus >= CPUS_PER_GROUP else 0

    def get_load(self, group: tuple[int, ...]) -> float:
        return sum(item.job.cpus for item in self.running if group[0] in item.cpus)

    def is_reserved(self, group: tuple[int, ...]) -> bool:
        return any(self.count_groups(item.job) for item in self.running if group[0] in item.cpus)

    def find_cpus(self, job: Job, groups: list[tuple[int, ...]]) -> tuple[int, ...]:
        """Returns the CPUs on which job can start now, or none."""
        if job.cpus == 0:
            return self.cpus
        empty_groups = [group for group in groups if self.get_load(group) == 0]
        if group_count := self.count_groups(job):
            return sum(empty_groups[:group_count], ()) if len(empty_groups) >= group_count else ()
        open_groups = [
            group for group in groups if not self.is_reserved(group) and self.get_load(group) + job.cpus <= len(group)
        ]
        return min(open_groups + empty_groups, key=self.get_load, default=())

    def start_next_job(self) -> Assignment | None:
        """Returns the assignment of the next pending job, or None while its resources are in use."""
        small_jobs = [job for job in self.pending if 0 < job.cpus <= 2]
        return self.try_start_first(self.pending, self.groups) or self.try_start_first(small_jobs, self.small_groups)

    def try_start_first(self, jobs: list[Job], groups: list[tuple[int, ...]]) -> Assignment | None:
        free_ports = set(self.base_ports) - {item.base_port for item in self.running}
        if not jobs or not free_ports:
            return None
        job = jobs[0]
        used_memory_gb = sum(item.job.memory_gb for item in self.running)
        cpus = self.find_cpus(job, groups)
        if not cpus or (self.running and used_memory_gb + job.memory_gb > self.memory_gb):
            return None
        self.pending.remove(job)
        self.running.append(Assignment(job, cpus, min(free_ports)))
        return self.running[-1]

    def finish_job(self, assignment: Assignment) -> None:
        self.running.remove(assignment)
