# To whom does a transaction's name belong?

[Any role could settle another's name](bugs/any-role-settles-anothers-name.md). The danger of every fix is the opposite mistake: a client that
is told `false` of its own commit sends the request again. Nothing here was timed, since a new name costs one read and one insertion as before.

## Who owns it

| owner | who is wrongly told `false` |
| --- | --- |
| the current role | a pool that gives the name under one `SET ROLE`, and asks under another |
| the login | the second of two logins that take one role, as when passwords are rotated |
| both, which we chose | only one that shares neither |

A superuser that has taken a role gives the name to that role alone, and asks only for that role and itself. So it can try what a role sees.

A question speaks for every role whose rights the caller has. So `GRANT` and `SECURITY DEFINER` serve a back office, and no new privilege is needed.
Owners are OIDs, which a backup keeps, and which a new role of an old name does not share.

## Where it is kept

- **One key, and 42501 for a stranger.** A back office without its grant would fail loudly. But the error tells that the name has been used, and a stranger that comes first still takes it.
- **A key for each owner.** A transaction would insert two keys and read a third, that of format 9. A superuser's question would have to read one for every role, also for those that have been dropped.
- **One key, whose row lists the fates,** which we chose. A row of format 9 is a list of one fate that is everybody's, so nothing is migrated, and a
  transaction that straddles the upgrade meets its copy on the same key. The row is updated only if two roles use one text.

The owners travel behind the text, after a zero byte, so programs and calls keep their layout. No node sends them before format 10.

## What it costs

- A superuser is told `true` if any role has committed the text.
- A stranger that uses a text while its owner's transaction is open can cost that a conflict, once for each role that it has.
- A `false` stores about three bytes for each role that the caller is in.
