# `consume` committed rows that the next program had never read

## Found

The manual described it. An independent model tester of the recorded losses showed it: a loader failed without reading a byte, and none of its 500 rows was delivered again.

## Cause

The command committed as soon as its write had returned. A file was not synced either.

## Fix

Into a pipe or a socket, the command fails before the first row unless it has `--no-commit` or `--commit-on-write`. It syncs a file before each commit, and its directory once. Waiting until the pipe is empty was rejected, because a program that has read rows may still fail before it stores them.

An independent model tester of this fix broke its first version: `sudo -u USER epochlog consume > FILE` failed, because that user could not resolve the file's directory. The directory is now synced only if it can be opened. CI runs as one user, so only the tester's script shows that case.

## Cost

Scripts that pipe the command need an option. One fsync for each barrier; not measured.

## Test

`RowOutputIT.commitsNoRowThatIsOnlyInAPipe`. No test cuts the power after a commit.
