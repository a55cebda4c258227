# Two blank lines in a query gave a syntax error

**Found by** an independent model tester of situations that users of other systems have reported. The error named a valid keyword. `a = 1 // 2` was accepted as `a = 1`.

**Cause.** JSqlParser takes three line breaks for the end of a statement, and `//` for a comment.

**Fix.** `QueryTokens` removes that token and refuses such a comment. `UNIQUE` in a filtered aggregate, which was ignored, is refused too.

**Cost.** None.

**Test.** `QueryPlannerTest.plansOtherSpellingsAlike`, `refusesQueryByName`
