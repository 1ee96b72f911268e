# Bounding a statement's memory

## The problem

At 4d04225 sorts, hashes and buffers counted their memory, and little else did. `SELECT x, x, … FROM repeat('a', 60000000) x`
built its whole row before any limit was checked: 12 columns took about 4 GB, and 1,664 would ask for 100. Go has no memory
contexts, so nothing says who holds what, or when a value dies.

## Options

We built the last two, one behind the other (7415db6).

- **Count at every place that allocates.** It is exact until somebody adds a place, and SQL features were being added all the while.
- **Weak pointers to large values,** so that the collector says when they die. A substring keeps its whole parent, so they would
  have to be merged by address.
- **Measure the frames.** Every variable, parameter and column is in a slot of a frame, whatever code put it there. So a
  statement adds up its slots, counting a shared value once, each time that it has handled a quarter as much as it last found.
- **Look at the heap.** It misses nothing, but does not say whose the memory is. So it is the last resort. Above a limit,
  whatever is large or long gets 53000, and small transactions never look.

Three rules cover what is made in one piece. A result row, or a value's text, is sized before it is written. A call that
declares much work claims memory in proportion, since no work fills much more than a byte a nanosecond. And whatever turns a
few bytes into a large part, such as `[1e99999, …]` or `char(1000000)[]`, adds up its parts as it goes.

What a connection keeps counts against its node too, by role. A prepared statement is paid for once, however many
connections share it. A plan that is far larger than its text is kept by a weak pointer, so that the caches' bounds hold.

## Figures

The node's peak resident memory, with one statement at a time:

| statement | at | MiB | answer |
| --- | --- | --- | --- |
| 8 columns of 60 MB | 8cb4b9b | 851 | the row |
| 1,601 such columns | 38c3912 | 126 | 54000 |
| 300 different ones | 38c3912 | 759 | 54000 |
| 200 nested comparisons, each of which holds 60 MB | 38c3912 | 1,503 | 54000 |
| 300 rows that each keep a byte of 60 MB, through an array | 38c3912 | 3,334, with up to 1,503 left from the last | 54000 |

Forty clients that each sorted 450 MB took the node to 7.8 GiB, of which 4 may be live. Those beyond the budget got 53000, and a
one-row update beside them had a p99 of 109 ms, against a floor of 70.

## What we guessed wrong

- That compiling needs little memory. A thousand `'a'::char(10000000)` were folded into 10 GB of constants, from 20 KB of
  text. The limit on the heap then refused other large statements, as it should. Constants now count (38c3912).
- That a value within its limit has a text within one. Control characters in `jsonb` grow six times, and appending made 7 GB of that.
- That memory was the only harm of a large row. Its length was written last, by moving the row, and a move of 480 MB cannot be
  interrupted. The collector waited for it with the node stopped, and the update's p99 was 1,170 ms. It is 248 without the move
  (958e1a1), beside twelve clients that read such rows on the same three cores. That is still the worst that we know.

## What is left

The operands of unfinished expressions are judged by the heap's growth, less what other statements account for. Weak pointers to
[a sample of the statement's values](bugs/refused-for-anothers-heap.md) now tell whether that growth is its own.
