"""The time from a row's scheduled offer until the online store shows it.

A row is exempt if its broker, writer, sink task or shard had a fault while the row was under way,
or in the 5 s before. A fault is an injected one, or a stall in the samples of that machine.
"""
import bisect
import collections
from dataclasses import dataclass
from typing import Iterator

from .run import Interval, Run, format_table, read_records

WINDOW_S = 10
FAULT_MEMORY_S = 5


@dataclass(frozen=True)
class Commit:
    """The rows of one partition that became visible together. Their ages are evenly spread."""

    time: float
    row_count: int
    oldest_age_ms: int
    newest_age_ms: int
    is_exempt: bool

    def count_older_rows(self, age_ms: int) -> float:
        older_share = (self.oldest_age_ms - age_ms) / (self.oldest_age_ms - self.newest_age_ms + 1)
        return self.row_count * min(1, max(0, older_share))


class Exemptions:
    """Finds the processes that a partition's rows have passed, and their faults."""

    def __init__(self, run: Run) -> None:
        self.placements = read_records(run.driver / "placement.log")
        self.placement_times = [placement["time_ms"] / 1000 for placement in self.placements]
        faults = collections.defaultdict(list, run.list_faults())
        for process, samples in run.read_logs("*", "machine.log").items():
            faults[process] += [Interval("stall", *stall) for sample in samples for stall in sample.get("stalls", [])]
        # By the second of each fault, so that a lookup does not scan them all.
        self.faults: dict[tuple[str, int], list[Interval]] = collections.defaultdict(list)
        for process, intervals in faults.items():
            for fault in intervals:
                for second in range(int(fault.start), int(fault.end) + 1):
                    self.faults[process, second].append(fault)

    def has_fault(self, shard: str, partition: int, start: float, end: float) -> bool:
        first_index = max(0, bisect.bisect(self.placement_times, start) - 1)
        placements = self.placements[first_index : bisect.bisect(self.placement_times, end)]
        processes = {shard}.union(*(placement["processes_by_partition"][partition] for placement in placements))
        return any(
            fault.start <= end and fault.end >= start
            for process in processes
            for second in range(int(start), int(end) + 1)
            for fault in self.faults.get((process, second), ())
        )


def read_commits(run: Run) -> Iterator[Commit]:
    exemptions = Exemptions(run)
    for path in run.directory.glob("valkey-*/freshness.csv"):
        for line in path.read_text().splitlines():
            time_ms, partition, row_count, oldest_age_ms, newest_age_ms = map(int, line.split(","))
            # The youngest row decides, so that no row is exempt because of an older one.
            start = (time_ms - newest_age_ms) / 1000 - FAULT_MEMORY_S
            is_exempt = exemptions.has_fault(path.parent.name, partition, start, time_ms / 1000)
            yield Commit(time_ms / 1000, row_count, oldest_age_ms, newest_age_ms, is_exempt)


def compute_percentile(commits: list[Commit], fraction: float) -> int:
    allowed_count = (1 - fraction) * sum(commit.row_count for commit in commits)
    return bisect.bisect_left(
        range(max((commit.oldest_age_ms for commit in commits), default=0)),
        True,
        key=lambda age_ms: sum(commit.count_older_rows(age_ms) for commit in commits) <= allowed_count,
    )


def format_freshness(run: Run) -> str:
    all_commits = list(read_commits(run))
    rows = []
    for phase in run.list_phases():
        commits = [commit for commit in all_commits if phase.start <= commit.time < phase.end]
        if not commits:
            continue
        windows = collections.defaultdict(list)
        for commit in commits:
            if not commit.is_exempt:
                windows[(commit.time - phase.start) // WINDOW_S].append(commit)
        exempt = [commit for commit in commits if commit.is_exempt]
        rows.append(
            [phase.name]
            + [compute_percentile(commits, fraction) for fraction in (0.5, 0.99, 0.999, 1)]
            + [
                max((compute_percentile(window, 0.999) for window in windows.values()), default=""),
                f"{100 * sum(commit.row_count for commit in exempt) / sum(commit.row_count for commit in commits):.1f}",
                max((commit.oldest_age_ms for commit in exempt), default=""),
            ]
        )
    header = ["Phase", "p50", "p99", "p99.9", "Longest", f"Without exempt rows: p99.9 of the worst {WINDOW_S} s", "Exempt rows, %", "Longest exempt"]
    return format_table("Freshness of the online store, in ms", header, rows)
