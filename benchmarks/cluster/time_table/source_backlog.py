"""The time until each partition is current again, after the job has been paused."""
from .run import Run, format_table, get_percentile, read_records


def format_source_backlog(run: Run) -> str:
    rows: list[list[object]] = []
    for drain in read_records(run.driver / "source-backlog.jsonl"):
        seconds = [millis / 1000 or float("inf") for millis in drain["drain_ms_by_partition"]]
        rate = f"{1000 * drain['saved_rows'] / drain['elapsed_ms']:,.0f}"
        rows.append([f"{drain['saved_rows']:,}", rate] + [get_percentile(seconds, part) for part in (0.5, 0.9, 1)])
    header = ["Saved rows", "Rows/s until the last", "Half of the partitions, s", "90%", "Last"]
    return format_table("Source backlog", header, rows)
