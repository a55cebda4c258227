"""Checkpoint latencies and save delays, for each phase and each fault."""
import bisect
import itertools

from .run import Interval, Run, format_table, get_percentile

SETTLING_S = 10
DELAY_HEADER = ["Longest checkpoint, ms", "Longest save delay, ms", "Kafka's latest acknowledgement, ms", "Unhealthy nodes"]


def list_latencies(run: Run, interval: Interval) -> list[int]:
    return [
        checkpoint["completed_at_ms"] - checkpoint["due_at_ms"]
        for checkpoint in run.checkpoints
        if checkpoint["due_at_ms"] / 1000 < interval.end and checkpoint["completed_at_ms"] / 1000 >= interval.start
    ]


def compute_save_delay(run: Run, interval: Interval) -> int:
    """Returns an upper bound: a sample's oldest unsaved row counts until the next sampled epoch."""
    epochs = [checkpoint["epoch"] for checkpoint in run.checkpoints]
    delays = [0]
    for previous, sample in zip(run.samples, run.samples[1:]):
        index = bisect.bisect_left(epochs, sample["epoch"])
        if previous.get("oldest_unsaved_ms") and sample["epoch"] > previous["epoch"] and index < len(epochs):
            saved_ms = run.checkpoints[index]["completed_at_ms"]
            if previous["oldest_unsaved_ms"] / 1000 < interval.end and saved_ms / 1000 >= interval.start:
                delays.append(saved_ms - previous["oldest_unsaved_ms"])
    return max(delays)


def measure_delays(run: Run, interval: Interval) -> list[object]:
    acknowledgement_delays = [
        record["acknowledgement_lag_ms"]
        for records in run.read_logs("producer", "main.log").values()
        for record in records
        if interval.start <= record["time_ms"] / 1000 < interval.end + 1
    ]
    unhealthy_nodes = {node for sample in run.filter_samples(interval) for node in sample["health"]["unhealthy_nodes"]}
    return [
        max(list_latencies(run, interval), default=""),
        compute_save_delay(run, interval),
        max(acknowledgement_delays, default=""),
        ", ".join(sorted(unhealthy_nodes)) if len(unhealthy_nodes) <= 5 else len(unhealthy_nodes),
    ]


def format_phases(run: Run) -> str:
    rows = []
    for phase in run.list_phases():
        latencies = list_latencies(run, phase) or [0]
        seconds = phase.end - phase.start
        rows.append(
            [phase.name, seconds, f"{run.compute_row_rate(phase):,.0f}", f"{len(latencies) / seconds:.1f}"]
            + [get_percentile(latencies, fraction) for fraction in (0.5, 0.9, 0.99)]
            + measure_delays(run, phase)
        )
    header = ["Phase", "Seconds", "Rows/s", "Checkpoints/s", "p50, ms", "p90, ms", "p99, ms"]
    return format_table("Checkpoints", header + DELAY_HEADER, rows)


def format_faults(run: Run) -> str:
    """Lists kills and freezes, once if they begin in the same second. Outages and repeated pauses are phases."""
    faults = sorted(
        (fault.start, process, fault)
        for process, faults in run.list_faults().items()
        for fault in faults
        if fault.name in ("kill", "freeze")
    )
    rows = []
    for (second, name), group in itertools.groupby(faults, lambda entry: (round(entry[0] - run.start), entry[2].name)):
        (start, process, fault), *others = group
        label = f"{name} {process}" + (f" and {len(others)} more" if others else "")
        rows.append([second, label] + measure_delays(run, Interval(name, start, fault.end + SETTLING_S)))
    return format_table(f"Faults, until {SETTLING_S} s after their end", ["Second", "Fault"] + DELAY_HEADER, rows)
