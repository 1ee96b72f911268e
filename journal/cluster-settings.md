# Settings on which nodes must agree

## The problem

Each node read its own cluster file, and a setting is changed node by node. With `name_age = "10s"` at one node, that node forgot a name, answered
`outcome` with false, and wrote that false for all sites. The same name then committed twice. Status said healthy.
Only `placement`, `adjudicators` and `second_copies` were agreed on, and only among the nodes within reach.

## What each setting bears on

| setting | the promise | the safer value |
| --- | --- | --- |
| `name_age` | a name commits once, and `outcome` is final | longer |
| `history_age`, `history_mib` | `tidewater.changes` has that much at every site | more. A disk that is short of room still trims sooner |
| `repair_after` | a site gets its rows back after losing a node | sooner |
| `placement`, `adjudicators` | the pauses and latencies, which hold for one adjudicator | `auto`, fewer |
| `second_copies` | the loss of a node costs no round trip | more |
| `cache_mib`, `--data`, `--log-level`, `--insecure` | none that another node can break | each node's own |
| `name`, `--certs` | nodes that differ do not talk | |
| `[[node]]` | only founds the cluster; later the epoch has the members | |
| `--password-file` | every client logs in | a secret cannot be agreed on, and to lock clients out of all nodes at the first restart would end the rolling change. Status names the open nodes. It does not compare the passwords |

## Options

None was timed: the agreement is not on the commit path.

- **Refuse a node whose file differs.** No setting could then be changed without stopping the cluster.
- **The safest value among the nodes within reach.** It fails just when it matters: the one node with the long age is cut off, and the rest forget what it has promised.
- **A command that sets the value in the epoch.** Cleanest, but files that work today would be ignored.
- **Chosen: the epoch remembers each member's file.** A restart revises the epoch in any case. Nodes take the safest of those files and of what they hear in heartbeats.

A difference is a note and not a problem, because the runbook's rolling restart waits for "healthy" between nodes.

## Names

A store queued each name by the time at which it was due, so a longer age would have missed the names that it had. It now queues them by the time at which they came.
The entries of format 8 are read in the new way, and so live up to twice as long, once. That needs no migration.

The price is that a wrong short age would now take old names at once. So a node forgets none while it does not serve, which covers one that has started with an old or lost file `control`.

A name carries no date, so `outcome` cannot tell a forgotten name from one that never committed. After a lengthening we could refuse every false until the new age is covered,
but then no client could settle a doubt for up to a day. Instead the epoch keeps the time before which names may be gone, and status gives it for as long as that is within `name_age`.
