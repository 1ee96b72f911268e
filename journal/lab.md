# The lab: faults without root

## The problem

Every figure that we report is a few milliseconds above a floor of 70 or 110 ms, and CPU a commit is
summed over the nodes' processes. So the lab's links must be right to well under a millisecond, and
cheap. They must also work with no root and no containers, which rules out the kernel's traffic control,
and a production node must have no fault switch.

## The choice

A node reaches the world through `node.Machine`: a clock, a file system and a dialer. The lab's hidden
`lab node` command passes its own, and `tidewater node` has no way to. Settings live in one file that
commands and nodes map into memory, so a fault holds from the moment when it is stored, also for a node
that is paused or dead. There is no supervisor to keep alive or to ask.

**Links.** Bytes wait in the sender's memory, and one goroutine a node writes them when they are due.
We did not build a proxy between the nodes: it would add a read and a write to every message, in a
process whose CPU nobody counts. The timer did need a measurement. Lateness of a 35 ms link, in µs, from
`go test ./internal/harness/lab/fault -run - -bench Lateness -benchtime 20000x` at 8768817's network code, three
alternating runs on a shared 32-core machine:

| timer | p50 | p99 |
| --- | --- | --- |
| Go's own (`alarm_other.go`) | 625, 607, 625 | 1335, 1307, 1321 |
| timerfd (`alarm_linux.go`) | 124, 132, 119 | 629, 649, 630 |

Up to 400 µs of the second row is on purpose: it batches deliveries under load.

**Disks.** The first plan was to record each file's synced length. That misses a log that overwrites a
file written beforehand, which is the fastest way to sync, and so the very case to test. Each file has a
ledger instead, with the old bytes of every overwrite since its last sync.

**Clocks.** Drawing each clock's error evenly would often give a kind lab. One site is always about 80% of
the bound behind, and another as far ahead. A drift that is set also moves the monotonic clock, as on real
quartz; otherwise a node could find its drift alone, which no real one can.

## What it does not model

- A node that is killed takes its bytes in flight with it. A real network would deliver some of them.
- A cut holds bytes and delivers them on healing, as TCP does, but at once and not after a back-off. Under
  a one-way cut, open connections keep working in the other direction, though their acknowledgements would be lost.
- A loss of power undoes [a creation, rename or removal](bugs/faults-that-no-test-makes.md) whose folder was not
  synced only for five seconds. What a plain kill left in the page cache counts as synced from then on.
- Under loss, a connection's window does not shrink. [The model is compared with the kernel](lossy-links.md#the-lab-against-the-kernel).
- Inside a site there is no delay beyond loopback's.
