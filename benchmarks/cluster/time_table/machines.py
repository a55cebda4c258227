"""What the machines of each role did in each phase."""
import collections
import statistics
from typing import Optional

from .run import Interval, Record, Run, format_table

ROLES = ("coordinator", "worker", "blob", "postgres", "valkey", "broker", "producer")
TICKS_PER_SECOND = 100
COLUMNS = ["Process, %", "Kernel, %", "Stolen, %", "Disk wait, %", "Idle, %", "Sent, MB/s", "TCP segments/s", "Read, MB/s", "Written, MB/s"]


def filter_samples(samples: list[Record], interval: Interval) -> list[Record]:
    return [sample for sample in samples if interval.start <= sample["time"] < interval.end + 1]


def measure_machine(samples: list[Record], interval: Interval) -> Optional[dict[str, float]]:
    """Returns COLUMNS and the process's cores. "Kernel" is all busy time outside the process."""
    window = filter_samples(samples, interval)
    if len(window) < 2:
        return None
    first, last = window[0], window[-1]
    seconds = last["time"] - first["time"]
    ticks = [end - start for start, end in zip(first["cpu"], last["cpu"])]
    idle, disk_wait, stolen = ticks[3], ticks[4], ticks[7]
    process = sum(
        max(0, sample["ticks"] - previous["ticks"])
        for previous, sample in zip(window, window[1:])
        if "pid" in sample and sample["pid"] == previous.get("pid")
    )
    shares = [process, sum(ticks) - process - stolen - disk_wait - idle, stolen, disk_wait, idle]
    counters = {"sent_kib": 1.024e-3, "sent_segments": 1, "read_kib": 1.024e-3, "written_kib": 1.024e-3}
    values = [100 * share / sum(ticks) for share in shares]
    values += [(last[name] - first[name]) * scale / seconds for name, scale in counters.items()]
    return dict(zip(COLUMNS, values)) | {"cores": process / TICKS_PER_SECOND / seconds}


def sum_thread_millis(samples: list[Record], interval: Interval) -> collections.Counter[str]:
    window = [sample for sample in filter_samples(samples, interval) if "threads" in sample]
    millis: collections.Counter[str] = collections.Counter()
    for previous, sample in zip(window, window[1:]):
        if previous["pid"] == sample["pid"]:
            millis += collections.Counter(sample["threads"]) - collections.Counter(previous["threads"])
    return millis


def format_roles(run: Run) -> str:
    rows = []
    for phase in run.list_phases():
        for role in ROLES:
            logs = run.read_logs(role, "machine.log").values()
            machines = [machine for samples in logs if (machine := measure_machine(samples, phase))]
            if not machines:
                continue
            if role == "coordinator":
                machines = [max(machines, key=lambda machine: machine["cores"])]
            nanos_per_row = sum(machine["cores"] for machine in machines) * 1e9 / max(1, run.compute_row_rate(phase))
            rows.append(
                [phase.name, "busiest coordinator" if role == "coordinator" else role]
                + [f"{statistics.mean(machine[column] for machine in machines):.1f}" for column in COLUMNS]
                + [f"{min(machine['Idle, %'] for machine in machines):.0f}", f"{nanos_per_row:,.0f}"]
            )
    return format_table("Machines, as the mean of each role", ["Phase", "Role", *COLUMNS, "Least idle, %", "Process, ns a row"], rows)


def format_threads(run: Run) -> str:
    rows = []
    for phase in run.list_phases():
        for role in ("coordinator", "worker", "blob"):
            logs = run.read_logs(role, "machine.log").values()
            millis = sum((sum_thread_millis(samples, phase) for samples in logs), collections.Counter())
            rows.append([phase.name, role, ", ".join(f"{name} {100 * value / millis.total():.0f}" for name, value in millis.most_common(8))])
    return format_table("Threads", ["Phase", "Role", "Percent of the role's CPU time"], rows)
