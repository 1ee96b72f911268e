# How is one client kept from using up what a node has?

At 4d04225 four things were shown from outside. One legal commit stopped every reader of the change feed. A transaction that
had read 1 GiB of keys wedged its node for good, while `/readyz` said ok. Idle connections to the HTTP port stalled a secure
cluster. And `tidewater.outcome` could fill every site's disk. [docs/use/neighbours.md](../docs/use/limits.md) has the bounds that came of it.

## The change feed: make rows late

The feed built all its rows before it gave any, and a NULL that is one bit on disk is hundreds of bytes as `jsonb`. Raising the budget
could not work, since the ratio has no bound. Refusing such commits would narrow the contract. So a built-in function may now stream
(dc1f7c4), and the feed keeps commits as they are stored. 8,000 rows of 1,600 columns, over 1 GiB as documents, grow the live heap by under 16 MiB.

There was a sibling. A question to a log's holder was asked anew after a second, under a new ID, so a commit that took longer to send could never be read.

*Wrong guess:* we kept the old rule that a call ends early after 256 MiB, as a kindness to drivers. The hostile client's first run then
broke *fresh*: the checker, like any consumer, takes fewer commits than it asked for to be the end of the order. The rule went (ea2e3b3).

## Reads: coarsen, and do not refuse

A transaction that reads too much could get 54000, or have further reads count as reads of their table. It already did the second after
a million keys, but counted no bytes. We kept that (10caca9): a report that sums a table and writes one row stays possible. The read of 1 GiB now
commits, the node peaks at 310 MiB, and no other client waits over 0.2 s. At 16 MiB of keys, the request alone took the p99 on hot rows to 0.40 s; at 4 MiB it was 0.29.

Bounding the *number* of scans was not enough. The adjudicator's history is not in key order, so each scan's check walked all of its table's
newer writes, and 2,000 scans beside one busy writer gave the others a p99 of 0.84 s. A budget of rows walked would have been shorter to write, but an
honest transaction on a busy table would then lose every time, reservation or not. So all scans are checked in one walk (1cb48bd): 0.225 s.

## Shares: by what is free

Most databases have one busy role, so a fixed share wastes the node, and no share lets one role take all. A role may hold fifteen times
what is free, as a port may in a switch's buffer. That needs no setting and no list of roles.

Snapshots could not be shared so, since the contract lets every transaction stay open for 5 minutes, and what one costs depends on others' writes.
Instead each pin has a rank within its role, and a store that is short drops the highest ranks.

For names, a flat rate would stop an application that names every request and has many declined. So only bare names are
limited, and real writes earn them.

## Ports: drop from the crowd

A limit that refuses newcomers hands the port to whoever fills it. Dropping the oldest, as the SQL port did, fails once the flood turns the list over faster
than a handshake across 150 ms. So strangers are kept by stage and by address, and the largest crowd pays (cdca6fc).

## Stuck is not dead

Pings come from a core of their own, so a node whose adjudicator never returned kept its role. A watchdog counts its own looks at each core, and
no clock, so a paused process blames nobody (881e952). Three seconds is long. One second would take the role from an adjudicator in the middle of the largest
commit, and then from the next. On three shared cores, 1.5 million rows passed even three, but there the nodes had already taken each other for dead.

## The hostile client

The others' p99, in seconds, from single runs on three nodes and nine cores of a busy machine. With no attack it is 0.22, since the check changes the schema all the time.

| attack | 4d04225 | now |
| --- | --- | --- |
| idle-http, idle-peer, idle-sql | 1.37, 1.78, 0.30 | 0.22, 0.15, 0.23 |
| guesses | 0.23 | 0.22 |
| connections | 2.0 | 0.22 |
| unread-results | 0.51 | 0.22 |
| spans | 2.4 | 0.22 |
| scans | 2.3 | 0.17 |
| names | 53, and 5.7 GiB | 0.15 |
| reruns | 8.6 | 0.17 |
| read-set | 10.8 | 0.22 |
| parser | the nodes end | 0.23 |
| large-commits | 1.07 | **0.42 to 0.55** |

The old nodes were not restarted between attacks, so their later rows include the earlier ones' damage.

- **Large commits still miss.** Sending them one at a time gained little: 0.55 became 0.45 and 0.51. One of 100,000 rows adds 100 to 170 ms at every site, and more at its own
  node, whose other requests wait behind it on the link. That needs a stream of its own for large requests, and entries that can be applied in parts. For a while the attack was left out of
  plain `--hostile`, as a use of a privilege rather than an abuse. That excused a real miss, and `NOTIFY` then made such commits with no privilege, so it is back, and fails.
- **The first floods could not fail.** They replaced their connections so fast that the old nodes always had a file again, and one sent plain HTTP to a TLS port, which closed it
  at once. We learned that only by running them against the old nodes.
- **Who is timed changed twice.** At first all one-message transactions were pooled, but those on hot rows had a p99 of 0.30 to 0.35 with no attack, so only the
  uncontended were judged. The wait queue then took that to 0.22, and now each of the two groups must pass by itself.
- **On three cores** for all nodes, the clients and the attacker, the figures were the operating system's: even harmless attacks gave 0.33.

## What a second reader found

Each of these was shown on a lab. Most lay where two features met that had been written at the same time.

| attack | before | now |
| --- | --- | --- |
| a million `pg_notify` in one statement, with no privilege | the others' p99 2.6 s | 0.08 s, and 0.11 at the largest size allowed |
| a password verifier with a salt of 30 MB, with no privilege | 1.2 s, at every later schema change | 54000 |
| a parameter's default that calls its own function | the node's stack overflowed | 54001 |
| a trigger on a temporary table with `ON COMMIT DELETE ROWS` | ran as the superuser | does not run |
| `tidewater.replay` with a cursor `WITH HOLD` | the cursor showed the aborted attempt's rows | 40001 if they differ |
| `tidewater.replay` with `ON COMMIT` | the actions were skipped | they are taken |

Notifications beside a write to a table are not paced, since a trigger may send one for each row, and whoever can write rows can make a large commit anyway.
Running the `DELETE` as the table's owner would have closed the hole too, but PostgreSQL fires no trigger there, so the keys are removed as they are stored.
Twenty-four races against foreign keys, at both levels, left no orphan.
