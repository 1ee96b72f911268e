# Notifications

`NOTIFY` must reach listeners at all sites, only if its commit exists, and in commit order. It is often called by a trigger, so it
must work in a rerun beside the adjudicator, where there is no connection. And a cluster without listeners must pay nothing.

## Options

Only the last was built. The others were weighed on paper.

| option | against it |
| --- | --- |
| the gateway broadcasts after the commit | a gateway that dies in between loses it, and two gateways have no order |
| rows in a table, which listeners scan | a key is chosen before the commit timestamp is known, so a listener must rescan a window of unknown length; someone must delete the rows |
| listeners read the whole change feed | a node with one listener would be sent every commit of the cluster |
| **the deletion of a key that holds the message** | a tombstone in one store, until compaction |

The deletion is an ordinary write. So a savepoint takes it back, a rerun makes it again, the limits on a transaction bound it, and two alike in one
transaction are one key, which is PostgreSQL's rule. None of that needed code. The frontier already knew when each table was last written. A node
with listeners looks at that number every 5 ms, and only if it has moved asks its site's copy of the log for that table's writes.

## What tests of drivers expect

In PostgreSQL a connection that has seen a commit has its notification too, and tests rely on that: they notify, send `SELECT 1`, and look. So
a listener catches up to its last snapshot before it says that it is ready. They also expect nothing from before a `LISTEN`. A site's frontier lags by tens
of milliseconds, and no clock can be trusted to cut at the right place, so `LISTEN` takes a fresh snapshot.

A message names its sender, by which applications ignore their own. Each node numbered its connections from 1, which would have made them ignore
those of other nodes as well. They now start at a random number.

Built in 0e83d99.
