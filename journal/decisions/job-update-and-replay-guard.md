# Job update and the replay guard

## Problem

Two documented procedures doubled rows while every command succeeded. A source option could change only by a
drop and a resubmission, which reads the input again into the same table. After a restore, the runbook said to
add a sink on the same table, which starts at the slowest other sink. A sink's progress is keyed by its id, so
neither the table nor the log objects to a second writer. On `d15c373`, `ReplayGuardIT` shows exit code 0 for
the resubmission, the added sink and two sinks of one file on one table.

These are choices of correctness, and none is on a data path, so nothing was timed.

## Where the guard lives

| Option | Result |
|---|---|
| Store an identity with each job and sink, and compare in the state machine | Not built. Stored jobs have no identity, and it would freeze today's DNS answer. Equality cannot express overlapping Kafka offsets, so `start: latest` after a drop would be refused. |
| Record the input in the target's progress table, and check at the first claim | Not built. The command has succeeded by then, the target may be down, and existing tables and plug-ins have no such record. |
| Keep the options and offsets of dropped jobs and former sinks, and let connectors compare them in the command line | Chosen. It covers stored jobs, and resolves both spellings at the same moment. |

A check in the client can race with another client. So each change is a compare-and-set on one catalog version,
and a conflict repeats the check. Of four concurrent submissions of one input, one succeeds. The version also
refuses a delayed repeat of an update. The change is a new Raft command and not new fields of the old ones,
because a coordinator that is not upgraded yet would ignore a field and diverge, but stops at an unknown command.

A first version compared only locations. It missed the most common restore, to a new server, and a standby's
address. Refusing every table of the same name would stop a new sink in an empty database. So when names match,
the command reads the sink ids in the new target's progress table. An unreachable target is accepted, because
jobs must be submittable during an outage.

A removed sink's truncation points are not the bound of what it wrote, since they lag its commits. The bound is
the log's last epoch at the removal. For the same reason `--from sink:NAME` is no safe way to take over a table,
and `--replace` exists: it requires an empty backlog and swaps the sinks in one command.

The first default for plug-in sources treated inputs as equal only if all options were. That misses the very
case, a resubmission with one option changed. The default is now a shared split id.

## When new source options apply

A rescale would commit one more checkpoint under the old options. That checkpoint could end the input that the
update extends, or save rows that a new keyed sink cannot accept. So the update ends the writers' generation in
the same command. It costs reading one epoch again.

## Order barriers

A Kafka topic that gains partitions moves keys between splits, so its source releases the records in steps, with
the sinks drained in between. The first version only refused a keyed sink that was added before such a step. That
left a rewind free to deliver both sides at once. Now each step's epoch is stored, and a keyed sink's lanes read
past it only when all vnodes have committed it. A sharded or coordinated keyed sink cannot follow a moved key at
all, so the step is refused.

## An outdated job file

`job update` applies the whole file, as users of declarative tools expect. A file from before a `sink update`
would then send the next rows back to the old table. So it refuses a changed table and a changed list of sinks,
and names the command for each.

## Emptied tables and new files

The first guard also refused the previous runbook's procedure: drop the job, empty its table and submit again. That
doubles nothing, and a script that always passes the flag is no longer protected. So the command asks the sink whether
its table is empty. Trusting any empty table was rejected: a job dropped with a backlog can still commit, a trigger can
move the rows on, and row security can hide them.

The first `job update` listed files again only if `path` had changed. A CSV with two headers stops with the advice to
move the second part to another file. Under `path: "*.csv"` that file was never added, and `job wait` succeeded with two
of three rows. Every update now lists the files.
