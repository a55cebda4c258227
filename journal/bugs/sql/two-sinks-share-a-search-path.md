# Two sinks of one job wrote one table through the search path

**Found by** an independent model tester of the operator's tools.

**Symptom.** With a `search_path` of `app`, `job submit` accepted the tables `events` and `app.events`, and every row was doubled.

**Cause.** The replay guard compared only the options, and took `public` for a missing schema.

**Fix.** For two sinks with tables of one name, `job submit` and `sink add` ask each server which schema, database and
server the options lead to. That also covers two addresses of one server. A server that the command line cannot reach passes.
Another tester showed the same for two jobs before the first one's first commit, so such a sink is asked too.

**Cost.** One connection to each shard of such sinks, also with `--dry-run`.

**Test.** `ReplayGuardIT.refusesTwoSinksWhoseTablesMeetThroughTheSearchPath`.

The test fails without the comparison of resolved tables, and at its last step without the check of a sink that has no progress yet.
