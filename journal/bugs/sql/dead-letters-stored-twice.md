# Dead letters were stored twice after a restore without their table

**Found by** a model's review of the code; an independent model tester of the operator's tools showed the case of a replacement.

**Symptom.** After a rewind, the table had two letters for one row.

**Cause.** The sink skips stored letters by reading them. A role that may only insert could not, and a replacement read
only those of its own sink id.

**Fix.** It reads its predecessors' letters too. A role that may not read them stops at a rejected row once the sink has been
rewound, and the error names the three columns to grant. A failover takes the letters back with the progress, and needs no stop.

`ON CONFLICT DO NOTHING` needs no `SELECT`, but it needs a unique index, which such a role cannot add.

**Cost.** One field in a lane's assignment.

**Tests.** `PostgresSessionTest.stopsAfterARewindAtDeadLettersThatItMayNotRead`,
`SqlSuccessionContract.skipsTheDeadLettersOfTheSinkWhoseProgressItContinues`.
