# One thread for a node's commit path

## The problem

Nine nodes took 2.2 to 2.7 cores at 2,000 fares a second, and little of that was the fares. We profiled all nine with the kernel's stacks, on four cores of a busy
virtual machine, where they took 3.3 cores and switched threads 79,000 times a second.

| share | |
| --- | --- |
| 25% | Go's scheduler. Nearly half of that is its monitor thread, which looks every 20 µs while any goroutine waits in a sync |
| 15% | the log's writes and syncs: two at each of seven voters for every entry |
| 25% | frames, TCP, datagrams and the lab's courier |
| 4.5% | the disk probe, which made a file anew five times a second |

Go wakes a second thread whenever a goroutine is made ready or a timer is set. An entry passed a reader, a stream, a core, two lanes and a link's writer at each node.

## What we built

- **A reactor** (a4ccfb60) has one epoll set and one timerfd. A round reads the peers' sockets, rings the timers, and then takes the turns of the adjudicator, the log, the frontier and the gateway.
  The log's messages to a peer leave in one write. Senders write for themselves up to 256 KiB, under TLS too. Nothing is compressed inside a site.
- **Slow turns.** A core whose turns average over 300 µs runs on its own goroutine, so a busy adjudicator has a thread and an idle one needs none. Control always does, with Go's timers.
  A round that is stuck is left behind within 20 ms, and a new goroutine makes the next. Frames over 256 KiB go back to their connection's goroutine.
- **io_uring for the log** (19511a6d). The same writes and the same `fdatasync` go to the kernel as one chain, and the reactor hears of its end. The watermark stays.
  A write that fails is made again in a lane, which waits out a full disk. A sync that fails is never repeated. [Threads of our own](cost-of-a-vote.md) have since taken io_uring's place.

## First measurements

On those four busy cores, 8 s each, in µs a commit. At 2,000 a second the cores were nearly full, which itself batches the work and hides any gain.

| | before | the reactor | with io_uring |
| --- | --- | --- | --- |
| 500 a second | 5,421 | 5,246 | 4,636 |
| 2,000 | 1,648, 1,601, 1,657 | 1,572 | 1,540, 1,537, 1,608, 1,441 |
| 5 a second, in cores | 1.04 | | 0.98, 0.92 |

## Wrong guesses, and what was not built

- We took wake-ups for most of the cost. But a message on cold caches takes the kernel tens of microseconds whoever sends it, and an entry has some thirty. So the number of entries counts for more.
- At first one turn of over 500 µs set a core apart. On full cores that is any turn whose thread is preempted, and the reactor then did under a third of the cores' work. Hence the mean.
- A larger timer slack would quieten the monitor thread without io_uring. But it also lengthens the sleep of a thread that steals work, during which nobody polls. Not built.
- Filled segments and direct writes: recovery takes a file that is too short for a torn write, which a filled file never is. Not built.
- Raw feeds, and reuse of the buffers of frames and datagrams, are not built. The prototype's raw feeds gained 3 µs a fare at 150,000 a second.
