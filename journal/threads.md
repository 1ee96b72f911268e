# Reruns on several threads

## The problem

`peak` hides the adjudicator's one thread, since its hot write is an addition. In `tiered` a fare's price depends on its account's balance, and
four requests in five are run again. One thread then took 8.3 µs for a request, where `peak` takes 1.9. TPC-C with 10 warehouses took 161 µs:
109 in reruns, of which 46 were deliveries', and 52 in decoding, checking and logging.

[Rehearsals](rehearsals.md) had once made reruns side by side, and were removed when deltas left `peak` nothing to gain from them. They guessed without regard to
the batch's earlier transactions, so 41% were wasted, and they could not scan.

## The options

| option | |
| --- | --- |
| each thread owns a range of keys, and decides what falls in it | a fare's card, entry and account are in three ranges, so nearly all would be left to one thread. It suits warehouses, which [several machines](../docs/ranges.md) serve. Not built |
| link the batch by its keys, and let threads decide | a missing link is a lost update, and reruns find keys that nobody has declared. Not built |
| **link it, let threads guess, and decide one by one** (b25501b) | a link is only a forecast. A rerun is used if it read exactly what is there at its turn. Safety rests on the code that one thread runs anyway |
| the same, deciding while the threads still work (e3159b8) | they then cannot read the history, so only for reruns that need no more than their requests brought. The last batch tells which kind the traffic is |

Threads take the tasks in order and spin for those that they follow. That needs no queue, and cannot deadlock. Nobody waits for a thread that has not begun a task, so a busy machine
falls back to one. How many are woken follows from the batch's work and its longest chain, so `peak` and a single hot row wake none, and control has nothing to choose.

`BenchmarkAdjudicatorsMachine` on `tiered`, in µs of the core for a request, on 8 quiet cores. One speculation in 1,800 is lost.

| | 1 thread | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| threads, then deciding | 8.2 | 6.4 | 5.2 | |
| with numerics in a word | 7.0 | 5.9 | 4.6 | |
| overlapped | 7.1 | 5.4 | 3.5 | 3.2 |

Each thread has a watchdog and the turn's whole [budget](rerun-budget.md), since it delays the batch by its own work alone. A client that is suspect on one is so on all.
A rerun that had to be stopped is not repeated in its turn.

## On real machines

[The runs](../bench/threads.md) took `tiered` from 70,000 a second to 105,000, and then to about 150,000 (64b793b, on another cluster of the same kind). That last step changed no design. What a thread has touched lies
in its cache, so the adjudicator now asks for it a few transactions early, and another thread sends its answers to fresh reads, which had taken a tenth of its time. Then
3.9 µs of each request stayed with one thread.

TPC-C showed a limit that no thread could move. Beyond its knee it fell to half, with 40% of the core in the index of locks. A delivery needs three answers from stores, and each waited behind the whole backlog,
while it kept its district's keys. So replies now overtake a backlog, and a long step stops every 4 ms to send what has gathered (aa7159b). Offered 16,000 a second, one thread then gave 8,200, with waits of 1 s in place of 8.

A scan of the recent writes walked all of a warehouse's, in the stores and here, which was 9% of the cluster's CPU with 10 warehouses. An ordered index would tax every write of `peak`. So scans sort a
partition themselves, once they have wasted as much as that costs (e3159b8).

## The part that stays with one thread

A profile of a real adjudicator under `peak` had a third of its time in decoding requests and making transactions of them. The benchmark had another third in remembering writes, mostly to get new memory.
Its machine was so busy that equal runs differed by a fifth. So these are medians of five runs in turn, in ns of the core for a request, and only the pairs can be compared.

| option | commit | result |
| --- | --- | --- |
| decode on the goroutine that reads the link | not built | a backlog would be kept decoded, at six times its size. With a bound on that, it would stop helping just when there is a backlog |
| a second thread decodes a step's packets, and then they are decided | not kept | nothing. It woke so late that the deciding thread had done most of them |
| **it decodes the next packets while these are decided** | 76a5d2f, 76cb7cb | `peak` 1,769 to 1,476, in another trial 1,888 to 1,617, and in two no gain. `tiered` 3,165 to 2,706. It costs up to 0.6 µs more CPU, so it is woken only for 128 KB |
| **another thread gets the history's next generation ready** | 76a5d2f | remembering fell from a third of the profile to an eighth, but the benchmark got a node's huge pages at the same time. A generation's records are now seldom copied |
| **small integers without a call, and a quick check for keys that nobody wrote** | ce81f1a, 76a5d2f | `peak` 1,773 to 1,610 |
| **helpers share no lock or cache line, and ask for a transaction's memory at once** | 90765e3, ffd9272 | `tiered` 2,874 to 2,552, and 2,589 to 2,362 |
| six threads on eight cores | not the default | a fifth better here, but under a tenth on real machines |
| helpers spin for 1 ms after a long batch | not kept | on real machines the best seconds rose from 290,000 to 340,000, and a run of 3 minutes was worse |
| a history for each range, written by its own thread | not built | it is an eighth of the time, and to move a transaction to another processor costs about as much. For TPC-C it would take whole adjudicators with their own logs in one process, and an epoch names one for a process |

`tiered` is now [full at about 250,000](../bench/threads.md), and held 150,000 for 3 minutes. We did not run the old code on those machines, so some of that may be theirs.
What is left is the helpers' idle time between batches. To admit and link the next batch while they work on this one would fill it, but links would then have to reach across batches.

## What we guessed wrong

- **That taking a quarter of the work off a thread saves it a quarter.** It then waits for memory that the other has written, and keeps about half of the gain.
- **That an adjudicator that is 93% busy is the limit.** The generators were. With threads it is over 80% busy at three fifths of what it can do, since short batches cost more.
- **That the mean work of a request could decay as requests arrive.** In a backlog a batch of 512 filled before any of it was run, the mean fell below the threshold, and the threads
  stayed asleep just when they were needed. The benchmark's batches were too short to show it; 24 machines did, at 70,000 a second.
- **That only reruns need a budget.** A check tries each scan's filter on up to 2,048 writes. A reviewer's 80 connections with costly filters kept a bystander waiting for 7.4 s. Filters now count their work, and a costly
  check queues like a costly rerun (03b1165): 125 ms.
- **That counted work is time.** The meter counts what can grow without bound. A fare's rerun counts 1.4 µs and takes 6.
- **That a speculation holds if nothing has been written since.** Another coordinator may have been granted a write (ca3ee62), and a row that was brought along unchecked may have been old
  from the start. The simulator's comparison with the serial log found the second, though such a rerun could not have committed.
