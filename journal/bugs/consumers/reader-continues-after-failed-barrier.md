# `LogReader` went on after an exception in `handleBarrier`

## Found

An independent model tester of the consumers. An application whose store failed in that method polled again, and stored 2,822 of 5,000 rows.

## Cause

`pollRows` recorded only the exceptions of `handleRows`. The next barrier then covered the epoch that the application had rolled back.

## Fix

An exception of either method ends the reader, as its documentation says. A `commitBarrier` that fails outside the handler does not, because repeating it is safe.

## Cost

None.

## Test

`ConsumerIT.endsAReaderThatCannotContinueExactly`
