# A change of mode skipped the comparison of an added topic

**Found by** an independent model tester of the Kafka source. 100 of 100 deleted keys returned.

**Cause.** `JobUpdateParser.checkInput` returned after the check of a gained requirement, which does not include that of the update.

**Fix.** Both run. An update that adds splits and also gives the job its first check of key order is refused, because the barrier of the vnode offsets would hide their keys; two updates work.

**Cost.** Not measured.

**Test.** `JobUpdateParserTest.comparesAddedInputAlsoIfASinkGainsARequirement` and `refusesAddedSplitsTogetherWithTheFirstCheckOfKeyOrder`.
