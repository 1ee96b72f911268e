# Operations: restarts, backups and what watching costs

All figures are from a lab of nine nodes with the usual links, on a 32-core machine that others kept at a load
of 30 to 60. Each is one run. [The benchmarks](runs/lab.md#operations) have later ones, at higher loads.

## A rolling restart

The aim is no failed request, and a pause under 500 ms. Each node in turn got SIGTERM, was started again, and
had 1.5 s after its `/readyz` succeeded, under `peak` at 3,000 a second. Every node had a role when its turn
came. No request failed in any run. The slowest request at each site, in ms:

| change | commit | east | central | west |
| --- | --- | --- | --- | --- |
| as first written, two runs | before 72400a7 | 880, 673 | 865, 461 | 1087, 844 |
| a sealed leader sends its last entries unasked | not committed alone | 709 | 453 | 792 |
| stores fetch the cut nearby, and the node lingers | 72400a7 | 470 | 394 | 689 |
| the same, with 3,000 connections instead of 660 | 72400a7 | 463 | 394 | 695 |
| the node serves reads until its hand-off is over | 3ac7a9b | 337 | 255 | 395 |

Sealing and deciding take two round trips to the nearest site, about 150 ms. Timing each step at each site
showed three things on top of that.

- In 4 of 9 hand-offs the steward needed 290 ms. The seal had overtaken the leader's last entries, so the cut
  lay beyond every follower, and had to be copied to a second site first. Now the leader sends those entries
  again when it is sealed (`replica.part`), and all 9 take about 150.
- That alone gained little. A store that is refused by its own site's sealed log turns to a far one, which may
  be the node that is about to end. Now it comes home when it hears of the cut, and a holder that has yet to
  hear waits.
- **A wrong guess:** we put the rest down to the generator running out of connections, and more of them
  changed nothing. A draining node turned reads away at once, so a request paid for wide-area reads of its
  rows, then for the hand-off, and then for the reads again. Now the node gives up its roles first and its
  reads afterwards.

`TestRollingRestart` has two nodes a site and no pause between them. Its slowest request at west took 374 and
465 ms in two runs at f3fd338, so the margin is not wide.

### At 30,000 a second

`bench/run --during restarts` repeats this. West's requests cannot take under 380 ms: 55 to reach a sealed log, 205 until
the new epoch is known there, and 120 to commit. The rest was the 7,000 or so void requests, which all started over at the
same moment. We tried two changes, alternately with the code before, on 18 cores at a load of 12 to 27. No request
failed. The slowest, in ms:

| change | without | with |
| --- | --- | --- |
| a draining node's clients leave 300 ms before its roles, alone | 614, 565, 545 | 700, 551, 568 |
| void requests start over oldest first, twice as fast as they came (ca87c72) | 525, 600, 536 | 523, 500, 490 |
| the first on top of the second (39c1c9b) | 654, 528, 634 | 486, 548, 591 |

The noise is as large as the gains. We kept both, since the second won each pair, and the first then won two of three.
A wider margin needs a hand-off of one round trip instead of two.

With connections on the epoll loop, nine nodes on four cores were restarted in turn under `peak` at 6,000 a second. None of 315,000 requests failed, the only error was
57P01, and the worst second of the restarts had a p99 of 379 ms. Before that, `TestRunbook` had met a closed connection. We suspected the node, but the generator closed all
its connections to a node that refused a new one, with requests in flight. It now leaves those of a node that has said 57P01.

## Backups are keys and values, not SQL

A dump in SQL needs a writer for every kind of definition, and is silently incomplete whenever one is added.
It also has to build each index again. Copying the stored rows and the stored catalog has neither problem, and
keys name buckets, so any cluster can take them. The price is that a backup is tied to the storage format,
which its first line names.

At 79cac9c, a backup of 3.0 million rows under `peak` at 4,000 a second took 15 s at the default pace, and 19
MB. The run stayed on target, with p99 at 82, 82 and 122 ms. Restoring it into three nodes took 5.2 s, and
passed the audit.

A backup outlives the loss of a store, since all sites keep its snapshot. But it then reads that store's
buckets from another site, a round trip for each table of each: 1.5 million rows took 61 s, where the pace
allows 8.

## What watching costs

A commit is counted once, in a histogram that serves both Prometheus and the console. Each node puts its last
second's figures in the pings that it sends anyway, so a console asks only its own node, and works when that
is cut off.

At 43c29c1 and 5,000 commits a second, with all nine nodes scraped every second and the console's two requests
sent to one node every second, 30 s of CPU profiles of all nodes had 0.8% of their samples in metrics, figures
and HTTP. Scraping was 0.7 of that. Hardly any of it grows with the load.

## What following the runbook showed

We ran it on six nodes with TLS, each unprivileged on a read-only root, under a real Prometheus. The right alerts
fired for a lost site and a lost majority, and ended with the repair. But nothing warned that certificates run out
after a year, and open connections would have hidden it until a restart. There is now an alert.

At 6490396 we followed it again, with the six nodes of `deploy/cluster.toml` on loopback addresses: installing, renewing certificates, adding and
removing a node, a rolling restart, a lost node, a lost site, a backup and a restore. All went as written, and in the restart each node
ended about a second after its SIGTERM. **The unit has not run under systemd.** Our machines are not booted with it, so `systemctl`
refuses, and a user instance does not start. The unit passes `systemd-analyze verify`, and we ran its `ExecStart` line as its user, with
another data folder for each node but the first. That leaves its restarts, its limit on files and its `Private` and `Protect` settings untried.

## No command that forces a recovery

When all nodes restart and one site stays away, the others wait (see the runbook). We meant to add a command
by which an operator vouches for their disks. Starting empty nodes under the lost names says exactly that,
through the path that recovery takes anyway, so there is no second one to get wrong. It does need the lost
addresses. [A command came later](doubt.md#what-is-left).
