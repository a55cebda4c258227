# The connection probe asked a standby

## Found

An independent model tester of the SQL sinks. With a standby first in the URL, a statement of 4 s was closed as broken on every attempt: 19 times in 50 s.

## Cause

The probe connected with the whole host list, and the standby had no backend of the sink. The doubling of the threshold would have ended it, but any lane's commit reset it for all.

## Fix

Each host has its own monitor, and each lane its own doubling. The old probe also ended calls to a silent primary once a standby answered, by accident; now such a call ends when another host has become a primary.

## Cost

None known.

## Test

`PostgresFailoverTest.letsSlowStatementFinishIfAStandbyIsTheFirstHost`, `endsCallToASilentPrimaryOnceItsStandbyIsPromoted`
