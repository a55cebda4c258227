# A benchmark run failed its verification, and nobody recorded why

**Finder:** a model's review of [../../decisions/json-parser.md](../../decisions/json-parser.md).

**Question.** `bench` prints `"verified": false` both for a wrong row and for a missed time bound. The run's output, command and seed were not kept.

**Runs.** `2ccf7aeb`, the commit of that note, ran `bench --warm-up 5s --duration 10s` twelve times on four shared cores at a load average of 86 to 138, alternately with `--rate max` and `--rate 300000`. Four runs failed: two with a checkpoint of 3,255 and 4,169 ms, and two with a save delay of 6,081 and 8,653 ms. Each of the four printed "The rows are correct, but the gate failed". All twelve had every row once and in order.

**Conclusion.** The failure repeats under load as a missed time bound. That makes a wrong row in the original run unlikely, and cannot exclude it. Nothing was changed, and there is no test.
