"""Compares the Arrow stream on standard input with the first argv[1] rows of RowOutputIT."""

import sys
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from uuid import UUID

import pyarrow as pa

EXPECTED_TYPES = {
    "_epoch": pa.int64(),
    "_vnode": pa.int32(),
    "_seq": pa.int64(),
    "_operation": pa.string(),
    "card": pa.string(),
    "region": pa.int8(),
    "number": pa.int64(),
    "flag": pa.bool_(),
    "small": pa.int16(),
    "medium": pa.int32(),
    "single": pa.float32(),
    "ratio": pa.float64(),
    "price": pa.decimal128(9, 2),
    "total": pa.decimal128(38, 3),
    "payload": pa.binary(),
    "id": pa.uuid(),
    "day": pa.date32(),
    "time": pa.timestamp("us", "UTC"),
    "detail": pa.json_(),
}


def create_expected_row(number: int) -> dict[str, object]:
    nullable_values = {
        "flag": number % 2 == 0,
        "small": -number,
        "medium": -100_000 * number,
        "single": number / 4,
        "ratio": number / 7,
        "price": Decimal(-number) / 100,
        "total": Decimal(-number * 10**30),
        "payload": bytes([number % 256, 0]),
        "id": UUID(int=(2**64 - 1) << 64 | number),
        "day": date(1970, 1, 1) + timedelta(days=number - 3000),
        "time": datetime(1970, 1, 1, tzinfo=UTC) + timedelta(microseconds=(number - 3000) * 1_000_001),
        "detail": f"[{number}]",
    }
    return {
        "_operation": ["insert", "update_before", "update_after", "delete"][number % 4],
        "card": f"é,{number // 4 % 10}",
        "region": -(number // 4 % 3),
        "number": number,
        **(nullable_values if number % 5 else dict.fromkeys(nullable_values)),
    }


table = pa.ipc.open_stream(sys.stdin.buffer).read_all()
table.validate(full=True)
assert table.schema == pa.schema(EXPECTED_TYPES), table.schema
assert sorted(table["number"].to_pylist()) == list(range(int(sys.argv[1])))
next_sequences: dict[int, int] = {}
for row in table.to_pylist():
    vnode, sequence = row.pop("_vnode"), row.pop("_seq")
    assert sequence == next_sequences.get(vnode, 0), (vnode, sequence)
    next_sequences[vnode] = sequence + 1
    assert row.pop("_epoch") > 0
    assert row == create_expected_row(row["number"]), row
