# Each key of a call once

## The problem

A warm call of `peak` took the deciding thread 4.7 to 5.2 µs in a lab. Of that, 4.4 were [the fused program, its look-ups, the waves and the writes to the table of rows](fused-programs.md).
The aim for those was 2 µs. **It is missed: a call takes 10 to 15% less.** No lab was run; these are benchmarks.

## What was built

- **A run takes its keys from the batch's list**, where it had encoded and hashed them again. A site knows its key by the address of a `keys.Origin`, and one of a later wave also by the integer that it was made from.
- **The waves note each record's place**, and the read and the write go there with no search. That is only a hint: the key is compared, and a place is void once any segment has been emptied. For a key that had no record, the filter is asked first.
- **Loops that call nothing**, for keys of integers, their buckets, varints and parameters. A short key's hash is that of Go's maps without AES. The prefetches of a wave are made in one loop.
- **The two usual writes** need one probe at most, at heirs too.
- **A row is decoded once** for all the reads that follow no write, as by `SELECT … FOR UPDATE` and then `UPDATE`.

Rounds have only the last three. Their keys are listed by another thread's program, whose origins a run does not know.

## What it gains

`BenchmarkRanges` with one range, on a quiet machine, three times in turn. These are µs of the core for a commit, with its log and history.

| | before | after | the best turn, before | after |
| --- | --- | --- | --- | --- |
| `peak` | 2.80, 2.94, 2.87 | 2.56, 2.74, 2.60 | 2.31 to 2.36 | 1.98 to 2.02 |
| `guarded` | 3.39, 3.43, 3.57 | 3.06, 3.29, 2.94 | 2.88 to 2.90 | 2.53 to 2.57 |
| `tenants` | 3.56, 3.47, 4.00 | 3.05, 3.29, 3.18 | 2.77 to 2.80 | 2.46 to 2.50 |
| `ledger` | 62, 69, 65 | 65, 65, 63 | 36 to 39 | 34 to 35 |
| TPC-C | 101, 108, 106 | 107, 108, 96 | 74 to 75 | 72 to 74 |

Each step was timed on a busy machine, as the median turn of `peak` over the time that its gateway took in the same turn. That ratio repeats within 2%, where the times differ by half.

| step | gain |
| --- | --- |
| keys and places from the list, the hash, and prefetches in one loop | 4 to 5% |
| loops that call nothing, and the two usual writes | 9 to 11% |
| a row decoded once; with leaner decoding, filters found without the map, and locks' keys compared in place | 2%; 4% together |

## What stands in the way

We stepped through a batch with `ptrace`. Before the last step a call still took about 10,000 instructions, of which 9,000 were different ones, in 60 KiB of code. A fare's fused program has only 28 instructions of its own.
To compare a key of ten bytes takes Go 40, and to add one to a list 50. No function has over 5% of the time.

| share of the thread, before the last step | |
| --- | --- |
| the program: its instructions, fields, rows and result | 20% |
| the filter: asking for all layers, the look-up, the new key and its outline | 15% |
| slots and records, mostly waits for memory | 17% |
| listing keys | 9% |
| arguments, the answer, and the nine functions between a batch and its program | 10% |
| applying writes to records | 6% |
| the log, the history, decoding, misses and the rest | 23% |

To halve that would take machine code for each template, or a filter that answers from one line.

## Tried, and left out

Each was a switch that changed with every turn, unless it needs another build.

| idea | gain |
| --- | --- |
| new rows going only to the filter | 1 to 5% in a table with room. In a full one, a profile gives it about 0.3 µs, here and at each heir. But a false alarm of the filter would then need the history, which could no longer trail |
| asking the filter in the waves, and adding to it after the batch | 2 to 5% together, and none apart. Meanwhile the filter would lack keys that have rows |
| batches of 32, 16 or 8 | none |
| loads in place of prefetches, or asking again just before a call | none. The waits only move |
| the second line of each slot | 0.04 µs in a full table of 17 million rows (`BenchmarkFare`), and a loss in a small one |
| a build guided by the benchmark's profile | under 2%, for five minutes of the compiler's CPU |

## Wrong guesses

- That hashing and probing again were a fifth of a call. Repeated code is the cheap code, since it is in the caches.
- That a key or a look-up takes a hundred instructions. Each took two or three times that.

## How it is checked

- `TestTableNeverContradictsTheDatabase` keeps places through evictions, cuts and large commits, and gives some keys another's.
- `TestFusedCallsGiveWhatFlatOnesDo` runs each call among its neighbours' keys, with waves that follow the wrong rows. It passed with the check of a later wave's key taken out, until its program was kept from resting: one that rests lists nothing.
- Drafted keys, buckets and varints are each compared with the plain way.
