# A change that is undone

## The problem

An adjudicator knows what each recent write changed. The stores know only values, and they check a transaction that is older than its memory, and a snapshot that
is to move. They compared a row with what it had been, so a column that was changed and changed back passed. That is serializable, but the contract aborts
a transaction for any commit to what it used.

## The options

| | against it |
| --- | --- |
| any write of the row conflicts | a load of ten seconds with a foreign key to a busy parent could never commit, and TPC-C's new order could never move its snapshot |
| keep in each row when each column changed | bytes in every row, for a rare check |
| read the commit log since the snapshot | at full size that is gigabytes for one long transaction |
| go through the row's versions | one read for each, and the stores keep them for only 3 to 30 s |
| **know when each column of a *table* last changed, and go through the versions only if that does not settle it** | the log must carry each update's mask |

We built the last alone (324f415). The mask is a byte or two for each update, and the summary rides on the list of written tables that each feed had already. A tax rate that
nobody changes, or the existence of a parent in a table without deletions, passes however old the transaction is. What neither way can show counts as changed.
A transaction that will be given a new start needs none of this, since to hold now is all that a rerun would give it.

With masks in the log, an adjudicator that inherits the end of one checks by column too. A rule that sent its conflicts to the stores for a second opinion went.

## What the stricter simulator found

It had judged a partial read by its last version only. Judging all of them, it failed two of the first 1,843 calm seeds. Under `spread` an owner reported only the newest version of each row
to a coordinator that could run the transaction again. But a transaction with `tidewater.replay` that needs no replay keeps its start, and so a row that passed through its filter meanwhile was missed.

## Rows that `SKIP LOCKED` has sorted

The same commit narrowed [what is unread](skip-locked.md#what-is-unread). A sort reads every waiting job, and we had counted all that it did not take as skipped. A job could then be moved ahead of the one
that was taken, with no conflict. To count them as read would abort every worker for each job that another finishes. So they are watched for just what could move them up: a change of
the columns that the order or a join rests on, after which the row still passes the scan's filter.
