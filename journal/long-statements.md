# Long statements give way

## The problem

48 of TPC-H's Q1 on one node took a one-row update there from 75 ms to 1.7 s. Nothing was locked. Go's scheduler gives each goroutine
that can run 10 ms, and a commit passes through several, each of which waited for all 48. Statements that read no table did the same.

## Options

Only the last was built.

- **Yield often.** That shortens each turn but not the queue. And the scheduler looks at the network only when it has nothing
  to run, or every 10 ms.
- **Threads of low priority.** A goroutine that the kernel sets aside keeps its processor from Go, and holds up the collector.
- **Slots** (7415db6). After a millisecond of counted work a request goes on only in a slot. There are fewer slots than
  processors, and those that wait are invisible to the scheduler. The store's long pages use the same slots.

Who has run least goes first, so a report of 10 ms does not share equally with 48 of a minute. Beyond 100 ms they take turns, so none
starves. A slot is given up at every wait for another node or for the client. One call that cannot be interrupted has slots
of its own, and large compilations, which may happen inside a slot, are paced to one processor in all.

## Figures

`bench/neighbours`: four clients update one row at east, beside 48 long statements on the same node. Three nodes with two
processors each, and so one slot, on three cores of a shared machine. One run each, of 10 and 15 s. The floor is 70 ms.

| beside | p50, p99 at 4d04225 | p50, p99 at 8cb4b9b | long statements a second, before and after |
| --- | --- | --- | --- |
| nothing | 71, 76 | 71, 77 | |
| Q1 on 200,000 rows | 942, 1,495 | 71, 88 | 2.7, 1.5 |
| arithmetic on `generate_series` | 994, 1,773 | 71, 76 | 19.3, 9.7 |
| calls on 10 MB | 1,041, 1,520 | 72, 82 | 18.7, 8.8 |

Four other runs of Q1, from 7415db6 on, had a p99 of 81, 82, 90 and 140; the 140 was beside a run of the tests. With 300 clients it was 87.
On 32 quiet cores, nine nodes later gave 204, 165 and 162 (e8dfd35), so what follows is not the whole cause.
With nine nodes on the same three cores it was 135, which misses the aim of 110. There the three slots of east alone fill
the cores, and we did not measure it on more.

## What it costs

Long statements have three quarters of a node's processors, and half if it has two, even when nothing else runs. Giving them
all while the node is idle would not do: it cannot know that the next packet is not a vote for somebody's commit.

## What we guessed wrong

That pages could simply queue for their slots. In one run a client's scan failed. We did not keep the error, but a gateway takes a
store that has not answered in 1.5 s for lost, and 48 pages waited behind 48 young statements. Now a gateway asks
for only twice as many long pages as it has slots, and pages go first (8333f47). It has not happened since.
