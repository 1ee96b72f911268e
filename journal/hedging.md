# Answering a lost node's own clients, and measuring a fault by what the others feel

## The problem

The cluster can go on without a node in a few hundred milliseconds, but a request that was sent to that node is lost with it. The generator left a silent
node after 2 s, so a quarter of a site's requests waited that long, and nothing that the servers do could show in a run that is judged whole. And the check
timed only its own probes: it passed while the load beside it had a p99 of 7 to 28 s.

## The clients' recipe

| option | what it gives | |
| --- | --- | --- |
| a short time-out, then close and repeat | the same wait as a hedge | not built: a fail-over trips it at every node at once, and each client must then connect again |
| hedge every request at 200 ms | the same | not built: it doubles the load in exactly the pause that leaves a backlog, and each copy conflicts with its twin |
| **hedge once another node has answered a younger request** | about 290 ms for a silent node's clients, and 190 for a killed one's, at 5,000 a second (9d6c37d) | chosen: a pause of the whole cluster sends no copies |
| compare the nodes' waits at the client, to find a slow one | needs no HTTP | not built: it needs trial traffic to take a node back, and the node's neighbours know better |
| **ask `/readyz`** | what a load balancer does already | chosen |

Requests still have no timer. A goroutine looks through the clients every 10 ms. The two copies share a record in a map and not by a pointer,
so that the queues, which hold 20 s of traffic, stay free of pointers for the collector.

**A wrong guess:** that a lost node's clients should move to its neighbours, as they do without the recipe. That opens hundreds of connections at the
neighbours in the worst second, and the drill charged it to the database. After a home node was killed, central was off target for all of the 4 s that were
watched (9d6c37d), and for 1 or 2 s once those clients just waited for their node (55c55d6). These were single trials on a busy machine. Pools with room to spare are simpler too.

Those clients then all came back at once, and stayed side by side in the line of idle connections, so each node got its whole site's traffic for a fifth of a second in turn.
They now come back at random within a second.

**A decline is not idempotent.** `tap` records only what it charges, so one copy can be declined and the other charged. The audit books each copy: both must
give the same balance if both were told of the entry, and a request is in doubt only if a copy was never answered and none was told.

## The drill

A lab for each trial would spend most of its time starting. One lab and one load serve all trials, at about 8 s each, and one audit covers them.
A request belongs to the node to which it was *first* sent. By the last, the lost node's hedged requests would be charged to the others.

**A wrong guess:** that the cluster's health says when the next trial may begin. After a site's return the generator was still sending that site's share
elsewhere, and cutting the site off again cost nothing: a trial that could not fail. Now every node must have clients first, and each line shows the second before its fault.

## The check

Its limits stay at 2 s for a node and 3 s for a site, since it runs on any machine and any size of site. What changed is who is held to them: every fault that leaves
a node unexcused, contended requests, and an open-loop load. Interactive transactions are still not timed, since they wait seconds for their turns with no fault.
Its first run, of 14 faults (55c55d6), found two stalls that it had passed before: 5.2 s when the disks of the adjudicators' site filled, and 3.2 s on hot rows when a node with
no part in them was killed.
