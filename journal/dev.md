# A database for a laptop

To try SQL took a lab, `jq` to find its ports, and 70 ms for each commit. `tidewater dev` should be ready in a second.

| option | verdict |
| --- | --- |
| one node, with quorums of one | not built. Every quorum rule would get a second case, and applications would be tested against other code than they meet |
| a lab with no delays | ready in 0.5 s, but in 2.0 s at a second start, and a `kill -9` leaves its nodes for a while |
| **three nodes in one process** | ready in 0.41 s. With 200,000 rows: 0.48 and 0.51 s after SIGINT, and 0.8 s after `kill -9` |

These are single runs on four cores. With little data, 56 starts after a `kill -9`, half of which had struck during a start, took 0.41 to 0.91 s.
A `kill -9` straight after an `UPDATE` of all 200,000 rows took 1.2 s, since three stores replay it. Idle, it takes about
a sixth of a core and 180 MB, and its data is on disk three times.

Of the 2.0 s, 1.2 were control's hold-off, in which a node that has just started leaves the epoch alone, lest it take the unheard for dead. If every member
hears every other, and no process with a role is left, there is nobody to mistake. That rule holds for any cluster, so `dev` has no timing of its own.

As first written, the rule held only until the new epoch began, and the nodes then sat out the rest of their hold-off. A simulator script that kills the new adjudicator at once showed it.

The ports between the nodes are chosen anew at each start, [as a lab's are](bugs/dev-lost-its-ports.md), since another program may have the old ones. The stored members keep the first ones, and the dialer goes by name.
