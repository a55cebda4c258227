# Expressions, statistics and ordered values in a sink's query

## Problem

Of 19 feature queries that a fraud team would write, 15 were refused. There was no mean, deviation, arithmetic, local time or value by event time, and `last` was stale for 89 of 5,000 cards after late events. Options without figures below were rejected by argument.

## Where a final value is computed

| Option | Result |
|---|---|
| The reader divides | Every application repeats the formula of a variance, and with floats its subtraction cancels. |
| A generated column or a view | No change in the writers. But a table that the user has created has an ordinary column `mean`, and Valkey has neither. |
| The sink computes it at each merge | Chosen. The selected column stays in the schema as `DERIVED`, and is null in every row and change. Table creation, `column_names`, ownership checks, runs and the exchange needed no change. |

PostgreSQL 15 updated 200,000 rows by a join in these times for each row, in three runs on a busy machine. All columns but the statistic were the same.

| Statistic | ns |
|---|---|
| None | 2,020 to 2,530 |
| `avg` | 2,190 to 2,410 |
| `var_samp` | 2,660 to 4,030 |
| `stddev_samp` | 3,600 to 4,280 |
| `avg` of floats | 2,860 to 4,380 |
| `stddev_samp` of floats | 4,260 to 4,910 |

Each aggregate has its own state, although `avg(x)` and `stddev(x)` could share two columns. Shared state would carry the name of one of them, and a later query without that one would silently restart the other. For the same reason a SQL sink stops if a result column has values and its state columns are missing.

The square of a float or of a `decimal(38)` fits no column type, and neither does a quotient. A merge function that squares would give one column two meanings, in rows and in changes. Instead a `SUM` may have the type string, with exact decimal text. Every sink already added wide sums in that form.

PostgreSQL's own aggregates of floats depend on the order of the rows, so they cannot be the definition. Ours are the nearest float to the exact result for the shortest decimal forms.

## Ordered values

A pair of an order and a value would need a comparison for each type, direction and null ordering in the combiner, in two SQL dialects, in Valkey and in the windows' read functions. The evaluator instead encodes the sort keys and then the value as one text, whose state is a plain `MAX`. The value's column follows the side with the greater text. Ties then go to the greatest value, in any order of arrival. The text takes 17 bytes for a timestamp, plus the value.

A null key loses by default. With PostgreSQL's default of `NULLS LAST`, one event without a time would freeze `last(country ORDER BY paid_at)` for ever.

## Evaluation

Conditions were already evaluated by column, so expressions are too. A mask says which rows reach a branch, and only those can fail. A part with a failed row is evaluated again around it, so the usual part pays nothing for errors.

A `numeric` has a scale for each row, as in PostgreSQL, where the scale decides the digits of a later division and of a cast to text. It is a long, with a `BigDecimal` only beyond that. The planner bounds its digits to choose the output's `decimal`, and refuses a selected quotient, whose scale has no bound. Rounding it to 20 digits would have differed from PostgreSQL without a message.

A plan holds the transitions of its time zones, up to 400 years after the last irregular one, which is the calendar's period. Otherwise two workers with different JDKs could put one row and its retraction into different days. `ln` and `exp` are refused, because their last bit depends on the C library.

A query cannot change, so a Valkey sink had no way past a row that divides by zero. `failed_rows: skip` is that way. It acts in the evaluator, so the rows around a skipped one are still combined, whereas a dead letter needs the delivery of single rows.

## Speed

One thread, 65,536 rows of 20,000 skewed cards, on a busy machine. The first table alternates the two releases in one JVM, and gives the medians of three such JVMs, in ns a row.

| Query | 0.5.0 | Now | With combining, 0.5.0 | Now |
|---|---|---|---|---|
| Two columns and two conditions | 44, 46, 33 | 46, 50, 33 | | |
| Count and sum by card | 19, 20, 17 | 7, 8, 7 | 114, 122, 102 | 104, 111, 95 |
| Five aggregates by card and hour | 49, 51, 44 | 25, 25, 23 | 257, 267, 228 | 229, 239, 204 |

The masks alone cost 1 to 3 ns. The gain is from copying a string column without nulls at once.

| Expression, best of 25 passes, before that gain | ns | Bytes allocated | With combining, ns |
|---|---|---|---|
| `avg(int64)` | 15 | 0 | 101 |
| `stddev(int64)`, `stddev(decimal(12,2))` | 42 | 0 | 142 |
| `sum(CASE WHEN extract(hour ...) < 6 ...)` | 41 | 0 | 118 |
| `sum(price * 1.19 + amount)` | 54 | 0 | 129 |
| `date_trunc('day', paid_at, 'Europe/Berlin')` | 77 | 0 | 178 |
| `last(country ORDER BY paid_at)` | 93 | 0 | 277 |
| `sha256(card_id)` | 128 | 48 | |
| `sum(amount / 100.0)` | 124 | 389 | 146 |
| `sum(price / (amount + 1))` | 355 | 948 | 802 |
| `stddev(float64)` | 292 | 1,330 | 1,239 |

## What tests and reviews found

- 20,000 random queries without new syntax have the same stored bytes as in 0.5.0.
- 15,000 random expressions on 60 rows differed from PostgreSQL 15 only in a text with the exponent -6012, and in the other documented limits, which the test allows. Another seed passed with 25,000.
- A mean of `amount / 100.0` had fewer digits than PostgreSQL's, because its sum was a `decimal` without the quotient's trailing zeros. A statistic of a quotient now sums text.
- PostgreSQL's encoder had room for 384 digits, so the square of 1e200 stopped the sink. No random query had such a value; a test of the floats' limits found it.
- The first version of `failed_rows: skip` passed on an empty batch without an epoch, which ended the worker. Only the test on a cluster showed it.
- JSqlParser gives `||` the precedence of `+`. Either grouping that differs from PostgreSQL's adds a string, so it is refused and never wrong. It also cannot parse `CASE -x WHEN` or `a = b IS TRUE` without parentheses.
- `TRY_CAST('...' AS date)` was taken for a plain cast of a constant. It is now refused.
