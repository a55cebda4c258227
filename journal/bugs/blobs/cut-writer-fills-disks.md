# A writer that could not reach one blob node filled the others

## Found

An independent model tester of the core. An embedded writer with 4 MiB of rows filled two disks of 400 MiB in 40 s, and another job was rolled back.

## Cause

Each failed append sent all pending frames to a new blob. Only a durable segment closed the ended ones, and there was none.

## Fix

Each allocation lists the writer's ended blobs without a durable frame. From feature level 0.5 its command closes them, and they are deleted. After three switches without progress, the writer also sends one append at a time, so the copies that await deletion do not grow with its buffer.

## Cost

One more round trip after such an outage; not measured. Below level 0.5, and with a client of 0.4.0, the copies remain until the writer is closed.

## Test

`BlobSwitchTest.abandonsItsFailedBlobsAndRetriesOneAppendWhileAReplicaIsUnreachable`, `OrphanBlobTest`
