# Operations: backups, watching and the runbook

All figures are from a lab of nine nodes with the usual links, on a 32-core machine that others kept at a load
of 30 to 60. Each is one run. [The benchmarks](../bench/README.md#operations) have later ones, at higher loads.
[Restarts](rolling-restart.md), [upgrades](upgrades.md) and [the archive](archive.md) have entries of their own.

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
ended about a second after its SIGTERM. The unit did not run under systemd then. Our machines are not booted with it, so `systemctl`
refuses, and a user instance does not start. The unit passes `systemd-analyze verify`, and we ran its `ExecStart` line as its user, with
another data folder for each node but the first. That left its restarts, its limit on files and its `Private` and `Protect` settings untried, until we [booted a container for the package](upgrades.md#the-package).

## No command that forces a recovery

When all nodes restart and one site stays away, the others wait (see the runbook). We meant to add a command
by which an operator vouches for their disks. Starting empty nodes under the lost names says exactly that,
through the path that recovery takes anyway, so there is no second one to get wrong. It does need the lost
addresses, and [we have since added the command](doubt.md).
