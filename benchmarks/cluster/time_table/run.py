"""Reads the logs that the processes of a run have written."""
import functools
import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterable

Record = dict[str, Any]


@dataclass(frozen=True)
class Interval:
    """A phase or a fault, in Unix seconds."""

    name: str
    start: float
    end: float


def read_records(path: Path) -> list[Record]:
    """Skips error messages, and a last line that a fault has truncated."""
    lines = path.read_text().splitlines() if path.exists() else []
    return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]


def get_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(fraction * len(ordered)))]


def format_table(title: str, header: list[str], rows: list[list[object]]) -> str:
    lines = [header, ["---"] * len(header), *rows]
    return f"## {title}\n\n" + "".join("| " + " | ".join(map(str, line)) + " |\n" for line in lines)


class Run:
    """The log directories of all processes. A process whose machine was lost has none."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.driver = directory / "driver-0"
        self.start = int((self.driver / "start-time").read_text())
        self.samples = read_records(self.driver / "card-events/samples.jsonl")
        self.checkpoints = read_records(self.driver / "card-events/checkpoints.jsonl")
        # A checkpoint whose leader died before it recorded the completion lasts until the next one.
        completed_at_ms = None
        for checkpoint in reversed(self.checkpoints):
            completed_at_ms = checkpoint["completed_at_ms"] = checkpoint.get("completed_at_ms") or completed_at_ms
        self.checkpoints = [checkpoint for checkpoint in self.checkpoints if checkpoint["completed_at_ms"]]

    @functools.cache
    def read_logs(self, role: str, file_name: str) -> dict[str, list[Record]]:
        """Returns the records by process id. The role "*" selects every process."""
        return {path.parent.name: read_records(path) for path in sorted(self.directory.glob(f"{role}-*/{file_name}"))}

    def list_phases(self) -> list[Interval]:
        steps = [line.split() for line in (self.driver / "timeline").read_text().splitlines() if not line.startswith("#")]
        starts = [(step[3], self.start + int(step[0])) for step in steps if step[2:3] == ["phase"]]
        phases = [Interval(name, start, end) for (name, start), (_, end) in zip(starts, starts[1:])]
        return [phase for phase in phases if len(self.filter_samples(phase)) > 1]

    def list_faults(self) -> dict[str, list[Interval]]:
        """Returns the injected faults by process id."""
        return {
            process: [Interval(fault["kind"], fault["start"], fault["end"]) for fault in faults]
            for process, faults in self.read_logs("*", "faults.jsonl").items()
        }

    def filter_samples(self, interval: Interval) -> list[Record]:
        return [sample for sample in self.samples if interval.start <= sample["time_ms"] / 1000 < interval.end]

    def compute_row_rate(self, interval: Interval) -> float:
        first, *_, last = self.filter_samples(interval)
        return (last["saved_rows"] - first["saved_rows"]) * 1000 / (last["time_ms"] - first["time_ms"])
