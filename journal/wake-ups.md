# What waking a thread costs

## The problem

`bench/run --workload peak --rate 50000 --cards 6000000 --duration 20s` cost 319 µs of server CPU a commit on a
quiet virtual machine of 32 cores (b9fe4dc). Of that, 62 µs was Go's scheduler, 45 system calls and 34 Pebble's
Get. A remote read passed through eight goroutines, and each hand-over woke a thread. The aim was under 200 µs.

## First attempt: a fifth less, and the aim was missed

That command, three runs of each in turn on one machine. Times are above the floor, at the worst site.

| | µs a commit | p50, ms | p99, ms |
| --- | --- | --- | --- |
| before (f3fd338) | 331, 312, 311 | 9.4 to 10.4 | 31.9, 22.2, 19.1 |
| after (faa39a0, measured before a rebase) | 257, 251, 238 | 11.9 to 12.4 | 20.6, 20.6, 18.1 |

The changes were measured together. Only the profiles tell them apart, in µs a commit:

| Change | Commit | In the profiles |
| --- | --- | --- |
| Socket calls that bypass the scheduler (`nowait`) | c6c4ae6 | with the next and the batches, system calls fell from 71-77 to 53-57 |
| Senders write to an idle link themselves, except under TLS | 302dc89 | see above |
| The lab's clock takes no lock until it drifts | 8730428 | 3-4 to 2-3, on different machines |
| Who brings a core's mail runs the core; only sessions' calls are paced | 246fb4e | `schedule` fell from 36-43 to only 34-37 |
| Unchanged keys are read from a snapshot older than the memtable | 470215b | skiplist seeks fell from 10-12 to about 1, Get from 37-46 to 32-35 |
| Log entries every 4 ms (was 2); a busy gateway's pace 3 ms (was 0.7) | faa39a0 | costs the 2 ms at p50 |

A gateway used to let all its mail wait, so a read paid for the pause twice. Replies and outcomes are batches
already. Now that they do not wait, the pause can be four times as long.

## Trials

Single runs of 10 s, with the constants edited. "Courier" is the least time between the lab's deliveries, 0.4 ms.

| On 302dc89 | µs a commit | p50, ms |
| --- | --- | --- |
| as it is (the machine's first run, which tends to be dearer) | 291 | 9 |
| all of a gateway's mail waits 2 ms | 249 | 14 |
| entries 5 ms, courier 1 ms, fresh questions 6 ms | 252 | 11 |
| mail 2 ms, entries 4 ms, courier 1 ms, memtables of 16 MiB | 257 | 15 |
| two runs with two threads a node | lost to a mistake in the script | |

The next machine's host was overloaded: its processors waited 27 to 138 s in each run. These say little.

| On 246fb4e | µs a commit | p99, ms |
| --- | --- | --- |
| as it is (pace 2.5 ms) | 302 | 100 |
| entries 4 ms, courier 1 ms | 304 | 111 |
| the same, with three threads a node and not four | 280 | 141 |
| the same, with two | 233 | 233 |
| the same, with four threads and a pace of 4 ms | 283 | 105 |
| pace 3 ms, entries 5 ms, fresh questions 6 ms | 271 | 53 |

Dropped: fewer threads, which save most but leave none spare while a layer is written; a slower courier, which
makes the lab's delays less true; and small memtables, with which Get was no cheaper and compaction took 30 µs.

## Wrong guesses

- That hand-overs between our goroutines were most of the scheduler's cost. With fewer of them, half of the time in
  `futex` is under `injectglist`: the poller starts a thread for each socket that is ready.
- That the whole excess was wake-ups. Sessions, with their reads and their sockets, take 85 to 93 µs.

## Second attempt: a third less again

`bench/line --rate 50000`, three runs of each in turn on one machine. These include others' changes between the two commits,
chiefly 285bae7, by which a tap goes to the stores once and not twice.

| µs a commit | before (fe591f3) | after (c72bb15) |
| --- | --- | --- |
| 6 million cards, 15 s | 281, 272, 233 | 179, 162, 173 |
| its p99 in ms; p50 stayed at 12 | 44, 29, 18 | 22, 20, 20 |
| p99 of its fresh reads | 20, 17, 12 | 17, 17, 17 |
| `--secure`, a million cards, 8 s | 249, 248, 245 | 183, 185, 191 |
| 2,000 a second, where p99 stayed at 8 ms | 1150, 1238, 1144 | 1108, 1148, 1142 |

Over 5 minutes, which include compactions, 3fefd4c took 207 µs on a busy host and 186 on a quiet one.

| Change | Commit | Effect |
| --- | --- | --- |
| A busy gateway [polls](../internal/transport/nowait/poller_linux.go) its clients once a round | 8adcf65 | alone, in turn: 290, 246, 263 became 228, 220, 235 |
| A filter of all keys, a cache of rows, and fewer compactions | 9099691 | in profiles, the stores' Get fell from 28 to 21-23 |
| The gateway's timers wait for a round | f63684f | 217, 199 became 204, 201: within the noise |
| [One round](../internal/server/node/pacer.go) of 6 ms reads and submits, while reads are quick | 5fd8c00 | with 285bae7, the scheduler fell from 40 to 31-34 |
| The row cache keeps writes until it is half full | c72bb15 | not measured alone; it helps only where the rows fit |

**What it costs.** On a busy gateway, a request that follows a slow one waits up to a round in its socket, and a fresh read is a
few ms slower. A store that restarts reads all its keys once, in the background.

These lost, in two or three runs each:

| | µs a commit | against | why not |
| --- | --- | --- | --- |
| huge pages, by `madvise` (not kept) | 235, 235; for C's heap, 232, 204 | 212, 226 | no gain |
| rounds of 5 and 7 ms, with two trips to the stores (not kept) | 192, 185 and 180, 160 | 204, 201 | p50 of 15 and 18-20 ms |
| rounds of 7 ms with two quick steps (1b4673c), on a busy host | 239, 250 | 273, 237 | p50 of 18-19 ms |
| three threads a node | 191, 197, 184 | 218, 196, 197 | p99 of 37, 49, 45 ms against 68, 24, 23 |

## Third attempt: nothing worth its price

At `66abcfc` the profile is flat. Of 186 µs, the clients' two system calls take 15%, the scheduler 11%, messages between nodes about 10%,
SQL with its reads 16%, and writing the stores 10%. We aimed at 175, and tried three things. A million cards, 12 s, in turn on one quiet machine:

| | µs a commit | p50 | |
| --- | --- | --- | --- |
| `66abcfc` | 160, 160, 157 | 12 | |
| fresh reads ask the slowest voter only every 25 ms (`fab08ad`) | 159, 164, 156 | 12 | no gain, and reads took 1 ms more; reverted |
| that, with log entries every 5 ms | 158, 154, 152 | 13 | too near the 15 ms that p50 may have |
| that commit, compiled with its own profile | 157, 149, 158 | 12 | within the noise, and would tune the build to one workload |

We had reckoned the first at 3%, since it saves about a tenth of all messages. So a message is not what costs, if its thread wakes anyway.

## What is left

At 5f13f0c, of 216 µs on a busy host: sessions 79, of which 24 are their two system calls; the scheduler 31; reading the stores 21;
compactions and flushes 18; writing layers 10. Remote reads still go to a lane, so that a slow disk cannot hold up a connection.
Running a round's sessions on one thread, as coroutines, was not tried.

## A wake-up that we lost

In a calm run at 6cf8aa4, one request of three million got no answer for the 3 s until its client left. It was among the last of the run, at a node
with about as many in flight as make a gateway work in rounds. So that node went back and forth between polling its patient sockets and listening for them.
To listen again it changes the patient set's events in the prompt one. We had taken that to wake the watcher if there is input, but Linux
does so only if the set is not on its ready list already, where it stays for a while after each report. Any later input at the node woke it, which is why no
benchmark had shown this. `Listen` now takes the input itself. `TestInputJustBeforeListenIsHeard` hung in three runs of three without that.
