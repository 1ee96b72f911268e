# Why a slow site stopped the others

## The problem

With east's links delayed by 2 s, central and west should keep a p99 of 150 ms. At `3fefd4c` they missed in three runs of
four, by up to 905 ms, and no epoch had ended. Seconds of `bench/run --rate 20000 --slow east --slow-delay 2s` showed
spikes about 4.5 s after the delay began, one round trip, and again when it ended.

## The cause

A profile of that second had the log's leader copying entries into its link to east. So we logged its rejections and bursts:

| ms after the first rejection | 3 | 26 | 180 | 467 |
| --- | --- | --- | --- | --- |
| MB sent to east in one turn | 1 | 4 | 26 | 73 |
| the turn took, in ms | 3 | 23 | 152 | 284 |

The log had grown by 4 MB since east's last answer. A sudden delay looks like a cut, so for a moment messages go through a relay, and
some are overtaken. The follower then rejects every append for a whole round trip, between acknowledgements of the overtaken ones. Each
rejection made Raft probe, and each acknowledgement made it send its whole window again. Then it repeated a probe of 1 MB ten
times a second. The same core sends to west, so nothing committed meanwhile. In the one logged run without a spike, no append was rejected.

## The cure, in two steps

1. `66abcfc`. Messages carry a *pass*, which counts how often the leader has gone back, and it ignores bad news of an earlier one
   (now in [lane.go](../internal/storage/commitlog/lane.go)). Central's p99 was then 158, 129, 217, 129 and 129 ms.
2. `109ae43`. Both bad runs were the first on a new virtual machine, where memory is dear at its first use: a turn that sent 3 MB took 40 to 65 ms.
   Filling the memory that earlier runs had used made every run such a one. In three of four, the gap was repaired twice, the second
   time with 8 MB. The resent window overlapped the probe, and Raft drops an append whole if it begins below the follower's commit index, so the next was
   rejected. Now the follower trims the overlap, and what is already committed goes out in 128 KiB every 2 ms.

[The benchmarks](../bench/README.md) have the runs since. The price is that a follower catches up at about 64 MB a second, or at twice
the log's own rate if that is more.

## Wrong guesses

- That gateways' streams, which also resend all that is unacknowledged, were to blame, or a flush on the lab's one disk. Central and
  west logged no resend at the spikes, and their syncs were late only while the log's core was busy sending.
- That the first cure was whole, because the machine on which we tried it was too noisy to show what was left.
