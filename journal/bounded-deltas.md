# Commutative updates with bounds

## The problem

A conflict on a row that is only added to costs next to nothing: the write's delta is applied to the newest value, and no SQL runs.
But a `CHECK` on the column, or a guard such as `AND balance >= $1`, counted as having looked at it, and that is how anybody keeps money.
With a `CHECK` on Ferrolink's accounts, 89% of requests were run again, and the adjudicator took 4.4 µs for each in place of 1.9.
A `numeric` did commute, but only while the sum had no more digits than the first attempt's, and through five allocations.

## The options

| option | |
| --- | --- |
| send the condition along, and have the adjudicator evaluate it | covers every condition, but is a second way to run SQL there, with its own meter. Not built |
| escrow: give each site a share of the balance | answers without asking, but would decline a fare that a serial order accepts. Not built |
| **the delta carries bounds** (541c5fc) | a comparison of the column with a limit that does not depend on it. The gateway evaluates the limit, and the adjudicator only compares |

A guard bounds the old value and a `CHECK` the new. `n - $1 >= 0` becomes `n >= 0 + $1`, with two more bounds where the subtraction could come to overflow.
Any other condition still counts as looking. A bound that no longer holds means a rerun, which gives the client its error or its `UPDATE 0`.

A numeric's delta now says how many digits its column holds (b25501b), and numerics that fit a word are computed in one (dfbb188).

`BenchmarkAdjudicatorsMachine`, in ns of the core for a request. `numeric` is `peak` with numeric money and a `CHECK` on the accounts.

| | `peak` | `numeric` | reruns in both |
| --- | --- | --- | --- |
| before words | 1,997 and 1,853 | 2,276 | 7.0% |
| e3159b8 | 2,164 and 2,075 | 2,454 | 7.0% |
| 59324dc, on another machine | 2,460 and 2,464 | 3,084 | |

That was 13 to 25% more than `peak`, where 15% is asked. The difference was in the delta itself, which decoded seven numerics for a sum and two bounds, each into a decimal of any length.
Since aa8bf35 it reads those that fit straight into words. In five pairs of runs, each the median of five, `numeric` then took 6, 8, 13, 13 and 16% more. The machine was busy, and it has not been measured on separate ones.

## What we guessed wrong

- **That the digits rule was harmless.** Accounts that begin at zero outgrow it all the time: only a sixth of a short run's requests commuted.
- **That a delta is small.** A reviewer's `UPDATE` with 900 guards on a wide table stopped the adjudicator for 3 s, and 4 KB of SQL made a request of 1.1 GB.
  Since 70587e1 and b555f4e a delta's bounds take at most 256 bytes, a request's deltas 512 KB, and a row that has doubled is run again.
