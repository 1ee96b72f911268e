# Other applications beside Ferrolink, and what a pause is

## One frame for several applications

Ferrolink's traffic never made interactive transactions and functions meet, so the generator could not show the collapses that `caps` and
TPC-C found. They had to run beside `peak`, in one command, with every audit still passing.

- **More requests in Ferrolink's own schedule.** `storm` was added that way, and its cases are in six files. Five more would have buried the fares.
- **A program for each.** Then a run beside `peak` is two processes with two clocks, and each must learn again how to leave a lost node.
- **A small interface** (`42662b7`), which we chose. An [application](../internal/harness/workload/app/app.go) gives its SQL, draws a transaction and audits
  its receipts. The frame has the connections, the loops, the retries and the figures. Ferrolink stays outside it, since it sends without allocating and
  keeps sums in place of receipts.

The updates of fare accounts had to pass Ferrolink's audit. Writing a balance back unchanged would have, but then a lost update could not be seen.
So each takes money out and records it in `payouts`, and the audit adds that up.

TPC-C's statements are written to be right under `READ COMMITTED`, so that PostgreSQL runs them as it comes. With 2 warehouses and 12 clients, on 4 shared cores,
PostgreSQL 15 committed 3,500 a second as functions and 2,500 as statements, and passed the audit. A test breaks each of the twelve consistency conditions in turn.

## The pause, and "held again"

The tool left out of the pause every node that was lost at any time in a run. A run that cut central off and later east thus reported west's 2.6 s, and
nothing of east. Since `47975db` each request carries the part of its wait that is excused: up to when it left a node that was down or cut off. The rest counts, wherever it ends.

We first meant to keep the times at which each node was lost, and to leave out the requests that overlap them. But a node is seen to be lost up to 2 s late, and a request that
moved and then waited at a good node would have been left out whole. A node that says it is fenced or catching up has stayed up, so its waits count.

"Held again" was read off the plots, from the first good second. It is now computed, from the last bad one. By the old data that turned 6 s into 40 and 50, and 14 s into 24.
Some of those late seconds are the network's stalls and not the fault's, but the data cannot tell which, and a gate cannot either. The old runs kept only each node's longest
wait, so east's pause in central's cut has only a bound.
