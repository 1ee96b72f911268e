# Queries that carry their values in their text

## The problem

psql, psycopg2 and pgbench's default mode put values into the text of a simple query. Each text was new, so each was
parsed and planned at its gateway, and once more on the adjudicator's one thread whenever it was run again. The script
`unprepared` of `bench/traffic/run` is TPC-B in that form, with three hot rows, so nearly every request is run again.

## Options

Only the last was built, so there are no numbers for the others.

- **Send the plan or the tree.** It spares the adjudicator the parse, but not the gateway, and plans are closures.
- **Decide from each shape's parse tree which constants may be lifted.** The tree cannot say whether a value matters:
  that depends on the catalog, as with a partial index.
- **Guess from the tokens, and let the planner object.** `parse.Lifter` replaces the literals that look like values. The
  planner compiles that template with the literals' own rules of typing, and sets `NeedsValues` wherever it would have
  looked at a constant. On that, on any error in compiling, and on a value that its type refuses, the session goes back
  to the text as it was written. So errors, their messages and their positions never come from a template.

An ordinary untyped parameter would not do for a quoted literal. It takes one type for all its uses, where
`'5' BETWEEN 1 AND 5.5` has two, and it meets a `varchar(3)` only if a row is written. So each use of a quoted
literal is a further, hidden parameter, which is cast before the statement starts.

## Figures

`bench/traffic/run RATE 8 unprepared`, one run each, on a shared machine with a load of 27 to 50 on 32 cores. Waits are
above the floor, at the worst site.

| offered a second | before, at 3fa7b6d | after, at the commit "Lift the literals of simple queries…" |
| --- | --- | --- |
| 1,800 | 1,800, p99 +26 ms | 1,800, p99 +20 ms |
| 4,500 | 2,946, p99 +4,636 ms | 4,501, p99 +15 ms |
| 9,000 | not run | 8,954, p99 +19 ms |

The new ceiling was not looked for.

## What else protects the adjudicator

- One program may make it parse 1 KiB of new text. Beyond that the program goes back to its gateway, and another
  goroutine compiles the statement for the next time. (Since [rerun-budget](rerun-budget.md) it parses nothing.)
- Decoding, comparing, sorting or hashing a value of more than 512 bytes costs a step for each 128. Before, a loop that
  compared two values of 50 KB was charged as if they were integers.

## What it costs

- These are still parsed for each text: a `LIKE` with a literal pattern, an `IN` of more than 8,
  a condition that might match a partial index or one on an expression, a statement with over 1,000
  literals, and a query with a schema change in it. So are literals in the extended protocol.
- A template folds no constants, so `md5('a')` is computed for each row, as `md5($1)` is.
- A statement that fails to compile does so twice.
