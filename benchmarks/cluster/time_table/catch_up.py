"""When each shard had caught up after an outage, and why the last ones were last."""
import bisect
from typing import Optional

from .machines import COLUMNS, measure_machine
from .run import Interval, Run, format_table, get_percentile, read_records

CAUGHT_UP_S = 2
FIGURES = ["Catch-up, s", "Bare client, s", "Its second run, s", "First commit, s", "Longest time without a commit, s", "Updates", "Without a statement, %"]


def measure_shard(run: Run, shard: str, start: float) -> Optional[dict[str, float]]:
    """Returns None if the shard has never caught up."""
    completion_times = [checkpoint["completed_at_ms"] / 1000 for checkpoint in run.checkpoints]
    samples = []
    for sample in read_records(run.directory / shard / "shard.log"):
        if sample["time"] >= start and sample["epoch"] is not None:
            samples.append(sample)
            if sample["epoch"] >= run.checkpoints[bisect.bisect(completion_times, sample["time"] - CAUGHT_UP_S) - 1]["epoch"]:
                break
    else:
        return None
    end = samples[-1]["time"]
    commit_times = [sample["time"] for previous, sample in zip(samples, samples[1:]) if sample["rows"] != previous["rows"]] or [end]
    references = read_records(run.directory / shard / "reference.jsonl")
    values = [
        end - start,
        *([reference["reference"]["seconds"] for reference in references] + 2 * [float("nan")])[:2],
        commit_times[0] - start,
        max(later - earlier for earlier, later in zip([start, *commit_times], commit_times)),
        samples[-1]["updates"] - samples[0]["updates"],
        100 * sum(not sample["busy"] for sample in samples) / len(samples),
    ]
    machine = measure_machine(run.read_logs("postgres", "machine.log")[shard], Interval(shard, start, end))
    return dict(zip(FIGURES, values)) | (machine or dict.fromkeys(COLUMNS, float("nan")))


def format_catch_up(run: Run) -> str:
    results = {
        shard: measure_shard(run, shard, fault.end)
        for shard, faults in run.list_faults().items()
        for fault in faults
        if fault.name == "outage"
    }
    shards = sorted(((shard, result) for shard, result in results.items() if result), key=lambda entry: entry[1][FIGURES[0]])
    columns = FIGURES + COLUMNS[:5]
    rows: list[list[object]] = [
        [name] + [f"{get_percentile((result[column] for _, result in shards), fraction):,.1f}" for column in columns]
        for name, fraction in (("Half", 0.5), ("90%", 0.9), ("Last", 1))
        if shards
    ]
    rows += [[shard] + [f"{result[column]:,.1f}" for column in columns] for shard, result in shards[-5:]]
    rows += [[shard, "never"] + [""] * (len(columns) - 1) for shard, result in results.items() if not result]
    return format_table("Catch-up: the percentiles of each column, and the last shards", ["Shard", *columns], rows)
