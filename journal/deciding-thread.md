# The deciding thread on a full machine

## The problem

On nine machines of four cores, with 60 million cards and TLS, `peak` at 150,000 a second was not held (fa1dc259). We took a profile and a trace of Go's scheduler at the adjudicator.

- Its goroutine was running for 97% of the time, and had a processor for 74%, though the machine was 26% idle. A call took 5.1 µs of the processor. Three tenths of that were waits for memory, and no function had a tenth.
- A collection came every 3 to 5 s at each node, and marked for 130 to 240 ms. In one, the deciding thread spent 8 ms on marking to pay for what it had allocated, and the log's goroutine waited up to 24 ms for its turn.

The aims were 3 µs a call, no pause over 5 ms, and 60 µs a commit over all nodes. **All three are missed.** A call takes about 4.7 µs by the clock on a quiet machine, nearly as it did, and a commit 72 to 76. On the machines a later run took 4.1 µs of the processor, but hosts differ by as much.
What was won is a shorter tail, and the knowledge of what the thread loses to the kernel.

## Each change's own gain

| change | gain |
| --- | --- |
| The garbage that may gather grows by 256 KiB for each connection | Collections fell to a third, the collector from 1.1 µs a commit to 0.45, and p99 in four pairs of four (below). It takes 550 MiB more at 3,000 connections |
| A layer's outline rules out its false alarms | Fetches from the stores fell from 350 a second to about 30, in the lab and on the machines. Each had made a call wait for a store |
| The history's memory is used again, or allocated by the goroutine that indexes it. The trail points into the log's entries. Aging does not wait for that goroutine | The deciding thread no longer allocates 20 MB twice a second. On the machines, the trace of fa1dc259 had 8 ms of marking in one turn; no later trace met a collection. In CPU nothing showed: the stage `adjudicator` took 6.1 and 5.9 µs before, and 6.0 to 6.1 after |
| Lines are asked for ahead of the stores to an entry and to new records | None showed: 3.1, 3.7, 3.1, 3.0 and 2.9 µs against 3.2, 4.0, 3.0, 3.2 and 2.8, with each pair on one core |

A generation's memory is used again only if no row was ever given out of it. Under `peak` at 35,000 a second, 28 of 32 were. One conflict in half a second prevents it, so beside interactive transactions few will be.

The collector's runs were in turn, with 3 million cards for 25 s. Nodes had four threads, and shared 20 cores with the generator. Figures are of the worst site.

| | p99 above the floor, ms | µs a commit | most memory, MiB |
| --- | --- | --- | --- |
| 384 MiB of garbage | 82, 29, 31, 23 | 78, 74, 73, 74 | 1,730 to 1,760 |
| and 256 KiB for each connection | 47, 24, 25, 21 | 76, 73, 72, 72 | 2,290 to 2,310 |

The first pair was held, and the others were on target. The first and third pairs had the real-time policy below. An earlier [`GOGC=1000`](full-size.md) had lost, since new pages are dear in virtual machines.
This heap grows far less, and the first 2 GiB of it are now huge pages.

### What they cost elsewhere

9f5fc003 ran beside itself without these changes, on the same six cores of a busy machine, twice for 8 s. All passed their audits. These are µs a commit; the waits there say nothing.

| | without | with |
| --- | --- | --- |
| `hotrow` at 2,000 a second | 1,131, 1,123 | 1,142, 1,137 |
| `ledger` at 3,000 | 908, 861 | 878, 877 |
| TPC-C at 300 | 8,196, and one run that committed 100 a second | 7,754, and one that committed 84 |
| `peak` at 10,000, with a table of rows of 5 MiB for 500,000 cards | 242, 244 | 245, 237 |

Of six more runs of TPC-C, three at a time on those cores, one committed 56 a second. There the roles had moved during the loading, and east began the run 48 s behind and stayed so for 22 s. We did not trace that further.

## A real-time policy: it gains, and is not safe

Niceness hardly keeps a processor, since each thread that wakes there still gets its slice. On six full cores at 50,000 a second we changed the deciding thread's policy every 3 s. These are µs a call by the clock.

| ordinary | nice -10 | nice -20 | nice -10, goroutine locked to its thread | `SCHED_FIFO` | `SCHED_FIFO`, locked |
| --- | --- | --- | --- | --- | --- |
| 12.9, 11.6, 12.4 | 6.4, 6.9 | 7.4, 7.1 | 6.7, 7.0 | 4.8, 4.1 | 3.2, 3.0 |

- **To lock the goroutine is fatal.** Reruns are coroutines, and Go ends a process that switches to one from a locked thread. Our trial met no rerun in the lab, and ended five adjudicators in a row on the machines.
  We then unlocked before each rerun. On 18 cores at 150,000 a second that was about 80% busy where fa1dc259 was 80 to 92%, but east's median was 36, 35 and 21 ms above the floor, against 218, 30 and 17.
- **`SCHED_FIFO` with no lock** is in c2c113f8. On the nine machines the thread was then 60 to 67% busy with all 165,000 calls, where with nice -10 it had been full at 162,000. That earlier run also had the filter's mistake below. On 20 cores that were not full it gained nothing.
- **It can stop the node.** Go's runtime sometimes spins until another thread has got on, and yields meanwhile. A real-time thread yields to no ordinary one, so if the other waits for the same processor, both wait until the kernel moves it.
  A model of the loop, with allocating goroutines on three full cores, stood still for 0.4 to 1.4 s in each of eight runs, and for 26 ms with nice -10. A real node under a like load stalled five times in 70 s, for 103 to 132 ms.

| guard | the model's longest turn or late timer, in eight runs |
| --- | --- |
| a goroutine makes the thread ordinary after 8 to 16 ms of one turn | 0.3 to 0.9 s. The world is often stopped, and that goroutine with it |
| a real-time thread in C does so after 6 to 12 ms, in 16 runs | 52 ms to 0.9 s. Short turns in a row starve a waiting thread just as well |
| the policy is given up after each turn, with a yield, in five runs | over 0.6 s in four |

So it was taken out again. `SCHED_DEADLINE` does yield, and bounds its own share, but needs all of the machine's processors in its mask, and was not tried. Nor was a core that the node's other threads keep off.

## Tried in vain

**One outline of all of a filter's older layers,** asked before them, so that a rising key would cost one cache miss and not eight (4f85cd08). It landed on a comparison that was too noisy to show anything.
The machines' profile then had it at 0.33 µs a call, which was more than the misses. These are ns a key, for 15 million keys in eight layers:

| | asking for the lines | the look-up |
| --- | --- | --- |
| all layers | 45, 60 | 57, 66 |
| the outline first | 156, 158 | 160, 165 |
| that, passing over the splits that lie outside all ranges | 78, 88 | 84, 96 |
| all layers, and an outline only on a hit, which we kept | 47, 57 | 58, 68 |

Nothing was changed in the messages between nodes, the clients' loop or the merges. On the machines most packets are the clients': a request, its bare ACK, and its answer. Most bytes are entries, which each node gets once or twice.

## Stage by stage

These are µs a commit at 150,000 a second. *The lab* is the mean of the last three runs above with the new collector, and *the machines* one run of fd823ced with TLS, the real-time policy and the old collector.
*The least* is what each part has taken alone, or in a trial with programs that were written by hand and no regard for faults. Only the sockets' and the stores' figures are limits that were measured by themselves.

| stages of `bench/stages` | the least | the lab | the machines |
| --- | --- | --- | --- |
| clients' sockets: `client_write`, `client_read` | 12 to 17 | 19.0 | 10.2 |
| `loop`, `gateway`, `sessions` | 3.0 | 8.7 | 13.6, of which TLS has about 4 |
| `adjudicator` | 2.6 | 5.8 | 4.6 |
| `heirs` | 2.5 | 3.2 | 4.0 |
| `frontier`, `apply`, `feeds` | 2.3 | 4.0 | 4.5 |
| six stores: `store_write`, `store_merge`, `store_read` | 8 to 18 | 7.8 | 7.3 |
| `voters` | 1.3 | 2.6 | 2.2 |
| messages: `send`, `receive`, and the lab's `courier` | 7.3 | 10.8 | 10.7 |
| `scheduler`, `reactor` | 2.2 | 7.5 | 4.3 |
| `collector`, `control`, `verify`, `monitor`, `other` | 2.4 | 3.1 | 8.2 |
| **all** | **44 to 59** | **72.5** | **70** |

The stores' stages are low in runs of a minute, whose large merges are still to come. On the machines the client's half of TCP is not the node's, but the tunnels take a quarter of each machine besides.
In the lab no stage is more than 7 µs above its least, so 60 would take four or five separate pieces of work.

## The ways to commit, counted again

At 54cd292a a one-message write could commit on its first trip in 27 ways. There are now **13**, and 10 with one adjudicator, which is the default. The aim was ten in all.

| the gateway sends | the adjudicator | on the core | in a round | with several adjudicators | ways |
| --- | --- | --- | --- | --- | --- |
| a request | finds it intact | `advance` | | with intents | 2 |
| a request | applies its deltas | `withDeltas` | | after grants | 2 |
| a request | runs it again | `rerun` | | with new intents | 2 |
| a call, from a session or the clients' loop | runs it | `runCall` | `thread.attempt` | | 4 |
| a call, from either | makes it an aborted request | `takeOrdinaryWay` | | | 2 |
| pieces and a link | checks each piece | `stages.go` | | | 1 |

The loop no longer makes attempts, and requests are no longer decided on several threads. As before, the count leaves out the kinds of program, and those have grown: closures and typed ones have been joined by flat and fused ones.

## Wrong guesses

- That eight cache misses cost more than a search of eight ranges. They overlap, and a key is tried at each of five splits.
- That the hashes' and comparisons' stalls were loads behind stores which had missed.
- That a spinning real-time thread would be freed within milliseconds, since other cores would take the thread that it waits for. Busy cores do not.
