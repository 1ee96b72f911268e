# Changing formats while the cluster runs

## The problem

One number covered every message and file, and a node refused any other. So each change of format meant a backup, a new cluster and
a restore, with the writers stopped. It rose from 3 to 4 within a day, and the disks of 4d04225 were refused.

## How others do it

CockroachDB has a cluster version that each binary supports a range of, and raises it by itself unless told not to. Kafka's brokers agree on a version for
each connection, and an operator raises the one that is stored. PostgreSQL changes its major version only while it is stopped, or by logical replication.

## The options

Only the chosen ones were built (dfb391c). None is on a commit's way, so there was nothing to race.

| question | rejected | chosen |
| --- | --- | --- |
| how do fields come and go? | tagged fields, as in protobuf. They cost bytes and time in every commit, and an old node that drops a field from an epoch and stores it again is wrong without knowing | a type's one `Fields` method asks `c.Since(version)` |
| in which version is a message? | the cluster's. A node with an empty disk does not know it, and every envelope would have to name its own | the highest that both ends of the connection speak. Frames are queued already encoded, so a link drops its queue in the rare case that the version changes |
| who raises the cluster's version? | the council, as soon as all can. Upgrading the last node would then silently end the way back | the council, as a revision, but only while an operator's request is open. The request rides in the node's pings, so nothing remembers it, and it cannot take effect a day later |
| what of a member that is down? | raise it anyway, and refuse the member when it returns | refuse to raise it. The operator starts or removes the member |

A node may still be put back to the old program between its last ping and the decision. It then finds a version that it lacks in a revision that it can read, since
**a proposal is encoded in the version before it**. Otherwise it would skip that entry of the council's log as malformed, and take the next for the decision.

## The first change

A mechanism that has carried no change is untested, so the release has two versions. Version 6 changes one thing of each kind:

| kind | change |
| --- | --- |
| stored, and sent | an epoch's list of past epochs names each node once. With 1,000 of them, 88,420 bytes became 18,500 |
| a message | pings say how far [the archive](archive.md) reaches |
| a meaning | a holder of a log can be asked for all writes. An older one would answer that there are none, and leave a hole in the archive |

The tests link this source a second time to speak only version 5, and a third to speak only 6. That needs no history, and takes seconds. But both sides then share every change that
was made without a version, which is the likeliest mistake. So a second test keeps a hash of all code that lays out bytes, as each version runs it. We preferred that to golden bytes, which
need a sample of every type, and would miss the type that nobody thought of. The price is that a rename fails it too.

**No commit log, row or catalog has yet changed under a version.** A log's entries are passed on unread, so that will need a new epoch to begin with the new version.

## From before the release

We did not write a converter for older disks. The log had changed from Raft's to our own, and a converter would be run once. The backups of 4d04225 restore as they are, since
the catalog is completed as it is read. The price is that writers stop for a backup and a restore. The test builds that commit where there is history, and keeps one of its backups for where there is none.

## The package

The program is linked statically, with Go's own resolver, so one file runs on any Linux. The package starts and restarts nothing, since an upgrade that restarted all nodes as their
machines updated would be no rolling one. We booted Debian 12 in a container, and under its systemd installed it, founded a cluster of three nodes with TLS, archived, installed it again over the running
nodes, restarted each, killed one, and purged it. That was by hand: CI only builds the package, and runs a lab of its program.

A plain `go build` records the commit only if the Go tool is allowed to ask Git. Where it is not, `tidewater version` says `unknown`. A hash kept in the source would always be that of the commit before.

## What we guessed wrong

- That a node which calls the cluster healthy after its restart is seen so by the others. The first run of the test asked another node at once, which still missed it. `upgrade finalize`
  can therefore be refused just after the last restart, and is then simply repeated.
