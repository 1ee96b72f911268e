# Advisory locks

Migration tools take an advisory lock, and hold it for minutes. It must exclude across sites, and come free when its holder's node is lost. But a node
that is silent may only be frozen, and wake with a `COMMIT` in its socket.

## Where a lock lives

The [wait queue](../docs/use/locks.md) of `FOR UPDATE` is in an adjudicator's memory, and may lose a lock at any fail-over, since there the conflict check
stands behind it. Nothing stands behind an advisory lock. So a lock is a row, with its holders and its queue, and changes by ordinary
transactions. That costs a commit to take and one to release. The release hands the lock to the next in line, which watches the row in its own site.

## Keeping the old holder out

Time can say when to give a lock away, but cannot make that safe. Three ways to make the holder's commits depend on its lock were weighed:

| the holder's transactions read | against it |
| --- | --- |
| the lock's row | every waiter that joins the queue aborts the holder |
| a row that exists while the node's lease does | a snapshot from before the node's first lock does not have it |
| **a row that is written when the lease is revoked** | one row stays for each node that dies with a lock |

The last is absent in every snapshot, and its table is hardly ever written, so the read is cached. Connections without locks read nothing.

The same row closes a second hole. A client that hangs up with a commit on its way has its locks released at once, and that commit could land in the
next holder's turn. So after an unknown outcome the release also shuts out the transactions so far. The holder's own requests are guarded in
that way too, or a late release could undo a later grant.

## Waiting, in a statement that may run twice

The first idea was to wait inside the function. That leaves the transaction with a snapshot from before the wait, so that the usual
"lock, read, write" would get 40001 every time that it had waited. And the door would take a long wait for overload. So a run that lacks a lock
ends, the session gets the lock, and the statement runs again on a newer snapshot, as it does for `FOR UPDATE`. A run only notes what it wants, and what is no longer
wanted is released when the request ends.

`LOCK TABLE` is the same lock under another name. Writers look for it in [a row of its own](bugs/lock-table-stops-no-writer.md), and take it only if it is held.

## Seen

At 7c3937e, in a lab: a frozen node's lock passed to a waiter after 12.2 s, and neither a `COMMIT` nor a one-message write that
waited in its sockets went through. Nine clients that lock, read and write at three sites got no 40001.

That test also passed with the fence taken out: the waking node's own timer closed the connections first. So the fence has tests of its own, in which
the holder has had no time to notice.
