# A restore checks whether a prepared successor was stored

## Problem

A Flink job failed between the completion of a checkpoint and its commit. A new submission restored the checkpoint before it, and replaced 4,605 saved rows with those of its own input, without an error. The log sees the same requests if the first job failed before the completion, and then the predecessor is the right state.

## Options

They were compared by reasoning, and only the last was built.

| Option | Problem |
|---|---|
| Refuse while another run has a prepared checkpoint | A job that is cancelled or killed during a checkpoint, or whose checkpoints time out, would need an option at its next start. Users would leave it on. |
| Withdraw a prepared checkpoint when Flink aborts it | A killed job sends nothing. |
| Report the completion to the log | That report is the commit, and the gap before it remains. |
| Record where the checkpoint will be stored, and look there | It needs access to the former job's checkpoint storage, which a restore usually has. |

## Design

Each prepare names the `_metadata` files of the run's open checkpoints. A new run tests those paths, and names the absent ones in its requests. The log refuses it while any other remains, and the error has the path to restore. A failover keeps its run id and is never refused, because Flink has chosen its state.

A missing local file proves nothing if the job manager has its own directory at that path. So it counts as absent only beside an entry that no task creates: another checkpoint's `_metadata`, or an empty `taskowned` directory. Refusing every `file:` path would stop ordinary restores on NFS and on one host.

An embedded application names its store. A client of the same store has just read it, so what it restores is the newest state.

## What remains

The library cannot see an application's store. Two applications without store ids, or a store that was rolled back, send the requests of a crash between `createCheckpoint` and the store's write. Requiring an id would break every existing program, and deriving one from the host would refuse each restart in a new container. A savepoint that was moved looked like one that was never completed, until [savepoints were excluded](../bugs/flink/moved-savepoint-loses-rows.md). Clients of 0.3.0 record no location.

## A failed attempt: a default store id

On a local cluster, one client created a checkpoint and closed, and a second restored its predecessor. Each was given the kind of id that a default would yield.

| Default | Result |
|---|---|
| None | The checkpoint was replaced. |
| One that differs for each process or container | The restore was refused. An ordinary restart after a crash before the store's write sends the same requests. |
| One that is equal for one program, such as its main class | The checkpoint was replaced, so two deployments of a program remain unprotected. |

Two more options were rejected by reasoning. Committing the prepared checkpoint doubles its rows after an ordinary restart. Refusing only while the first client is connected misses one that crashed after storing. The two cases differ only in the application's store, so a fix must require the id, or access to that store.
