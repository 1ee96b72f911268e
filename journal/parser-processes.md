# The parser runs in child processes

## The problem

SQL is parsed by PostgreSQL's own grammar, in C, through `pg_query_go`. That code recurses as deeply as the tree is high, and
an overflow of a C stack ends the process. At 4d04225 a lexer of ours estimated the height beforehand. It took the column
in `t.or` for the operator, so `SELECT 1 + t.or + t.or + …` ended any node, for a role with no privileges.

To mend that one word would have left the kind: the estimate has to know the grammar.

## Options

Only the last was built.

- **A stack of our own, sized by the text's length.** No tree is higher than its text is long, so that needs no grammar. But
  the library moves a subtree's bytes once for each level above it, so a text of megabytes would take hours.
- **A guard page and a jump out of the fault.** The deepest call is likely to be `malloc`, whose lock would stay taken.
- **Short texts in the node, long ones in a child.** This was the plan, to keep unprepared statements fast, until we read
  the grammar for what else could grow. `SET (a, b, c, d) = (subquery)` shares the subquery among the columns, and the
  library writes it out once for each. Nested, at 4d04225:

  | text | time |
  | --- | --- |
  | 170 bytes | 6 ms |
  | 252 bytes | 68 ms |
  | 334 bytes | 1.1 s |

  Each 82 bytes more multiply time and memory by 16, so 800 bytes would take any machine. An adjudicator was willing
  to parse 1 KiB on its one thread. No length is safe.
- **Every text in a child** (0dd3796), whose stack, address space and CPU time the kernel limits by the text's length.
  The deparser runs there too.

## How it works

A child is the node's own binary. A C constructor sees a variable in the environment and serves requests, before Go's runtime
would start. So there is nothing more to install, a static binary works, and a test binary is its own child. If a child that
has been used before dies, the text is given to a new one, and only that one's death counts against the text.

What comes back is checked by its real size and height, and those bound every recursion in Go. PL/pgSQL is read by our own
code, which has a limit on nesting, and hands its SQL to the same children.

That no child can be started says nothing about the text. A function's compiled code keeps its errors, so that one is
never kept.

## What it costs

`go test ./internal/sql/parse -bench Parse`, on three cores of a shared virtual machine:

| text | in the node, at 4d04225 | in a child, at 0dd3796 |
| --- | --- | --- |
| 56 bytes | 21 µs | 73 µs |
| 1,029 bytes | 545 µs | 692 µs |

Statements that differ in their literals [share a template](literals.md), so most unprepared traffic is not parsed at all. With
200 clients on one hot row, each sending a text that has never been seen, a lab of three nodes made 2,550 commits a second
at 78 ms at 4d04225, and 2,426 at 82 ms at 8cb4b9b. One run each.

## What we guessed wrong

- That depth was the only danger, and so that short texts were safe.
- That a malformed tree would crash the deparser, and make a test. Three tries got an error or a text. It stays in the child all the same.

## Siblings in Go

Go's stack has a limit too, and passing it cannot be recovered from.

- Two prepared statements that were each an `EXECUTE` of the other ended the node at 4d04225, with a few short messages. Such a target is now refused.
- A chain of `WITH` queries, each read at the bottom of a deep expression in the next, is far deeper when it runs than the
  planner's estimate. So a statement now looks at its real stack after each millisecond of work, and gets 54001 beyond 400,000 calls.
