# A reader hung after it had committed its predecessor's barrier

## Found

An independent model tester of the consumers. The reader got no rows and no error for 30 s.

## Cause

Its stream still asked for the epochs before the commit, which the coordinator refuses, and the stream retries every refusal.

## Fix

The commit takes effect, and the reader ends with `FENCED`. Refusing the commit was rejected: a program that commits and then closes the reader was right before. Ending the stream at a refused poll was rejected too, because that poll may only be delayed.

## Cost

One comparison of epochs for each vnode and commit; not measured.

## Test

`ConsumerIT.endsAReaderThatCannotContinueExactly`
