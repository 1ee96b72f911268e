# To whom does a transaction's name belong?

[Any role could settle another's name](bugs/any-role-settles-anothers-name.md). The danger of every fix is the opposite mistake: a client that
is told `false` of its own commit sends the request again. Nothing here was timed, since a new name costs one read and one insertion as before.

Format 10 inferred the owners from grants, as the first three parts tell. From format 11 [they are said](#spaces-that-are-said). [The present rule](#one-space-and-doubt) is that of 0.3.1.

## Who owns it

| owner | who is wrongly told `false` |
| --- | --- |
| the current role | a pool that gives the name under one `SET ROLE`, and asks under another |
| the login | the second of two logins that take one role, as when passwords are rotated |
| both, our first choice | the second of two logins that only inherit one role |
| both, and the roles from which a right to write is inherited, which we chose | only one that shares none of those |

A role that only reads does not count, or one such as `staff` would make all names public. At first a superuser that had taken a role gave the name to that role alone, [which was wrong](bugs/superusers-name-stays-with-its-role.md).

A question speaks for every role whose rights the caller has. So `GRANT` and `SECURITY DEFINER` serve a back office, and no new privilege is needed.
Owners are OIDs, which a backup keeps, and which a new role of an old name does not share.

## Who is a stranger

A stranger must get the same answer for another's name as for an unused one, and that is `false`, since its own request may never have arrived.
A back office that has no grant at all is the same to the cluster. So no rule tells the one the truth and the other nothing. Nor can its `false` stop a commit that is on its way, or a stranger's would too.

| rule for one that is no owner | why not |
| --- | --- |
| 42501 for every question, until it has a privilege | every application of 0.1.0 stops at the upgrade |
| 42501 until it has given a name | its first request may be lost; and a back office may give names of its own |
| long names hold for everybody | length does not tell whether a name can be guessed |
| a name also belongs to the tables that it writes | a `false` would have to list every table that the caller may write, and each of their writers could forbid the others' names |

We chose to tell a *colleague* from a stranger by the catalog: it has been granted something on an object through which the owner writes. It gets 42501 for a name that the owner has committed,
so a missing grant shows at the first such question. It forbids nothing. Its own objects do not count, since it could grant them to anybody.

## Whose grant counts

Every grant does, so [a role can reach names by granting a table of its own](bugs/unasked-grant-reaches-anothers-names.md). No rule on the catalog alone mends that:
it is the same for a login that owns an application's tables and grants them to its group.

| rule for a group's right to write | why not |
| --- | --- |
| none is needed, since only a superuser grants a role | all members of `staff` could learn and forbid each other's names |
| only a superuser's grant, or a new statement | two logins of an application that an ordinary role owns would commit a name twice |
| only a grant that no member could have made | likewise if the group owns its tables. Any member can hand it one |
| keep who made each grant | 0.1.0 did not, and a dump is loaded by a superuser |
| a superuser's grant, or that of an owner whose objects the transaction uses | built, and undone: see below |

In that last rule the gateway sent each doubtful group with its grantors. The attempt noted whose objects it used, and dropped the other groups as it claimed the name.
For 42501, an ordinary owner's grant counted only if the asker could write through no other owner's objects. It kept strangers from most names. But a review ran these on a real process, with tables that an ordinary role owned:

| what happened | with the rule | without it |
| --- | --- | --- |
| `REASSIGN OWNED` came while a named `UPDATE` waited for a lock, and a second login of the group then sent its copy | the card was charged twice | 23505 |
| one copy ended after it had read a superuser's table, and the other went on to charge | both committed | 23505 |
| both copies wrote a superuser's table that `PUBLIC` may write | both committed | 23505 |
| an office with `SELECT` on the gate's table made a table of its own, and asked after a name that had committed | `false` | 42501 |
| likewise, but a stranger made a `SECURITY DEFINER` function | `false` | 42501 |

Only the first could have been mended within the rule. In the second and third, what the transaction uses is just as in the attack. A double charge is worse than the flaw, which takes a guessed name.

## Spaces that are said

Inference left [a `false` that was not final](bugs/unrelated-roles-do-not-share-a-name.md), and let a grant reach others' names. So a superuser now sets `tidewater.name_space` for a role.
The hard part is a role of which nothing has been said, since a gate that asks after its own request looks just like an office that asks after the gate's.

| such a role | why not |
| --- | --- |
| is told `false` for its own login | that is the bug |
| shares one space with all others like it | every program keeps working, but [any role could forbid a guessed name](bugs/any-role-settles-anothers-name.md) again, and tenants would be told `true` of each other's texts |
| is told `false` while it is the only ordinary login | the next `CREATE USER` would break it, and nobody would notice until a commit was in doubt. It may also mean a superuser's request |
| is given a space at the upgrade, by the old inference | an office with no grant would keep its wrong answer |
| may give no name either | nothing would be inferred, but all its named requests would fail from the moment of the upgrade |
| **gets 42501 unless its own transaction has ended under that name** | we chose this. It breaks a program until one statement is run, but loudly, and with nothing lost |

Such a role gives its names as in format 10. So two copies of a request meet across the upgrade, whether or not anything has been said.

A name in a space lists the space's hash and every role in it. The hash alone would be shorter, but the moment at which a space is first set is just when copies of one request differ:
one has the old owners, and one the new. They meet on the login. Two names that both have spaces do not meet on a mere member, or one office of two tenants would join them.
The row's layout is that of format 10, and nothing is migrated.

## One space, and doubt

Testers of 0.3.0 found ten ways to a wrong answer. Most had one cause: two lists of roles, made at different times from catalogs that nobody checked, had to decide by themselves whether they meant one request, and could say only yes or no. The rule is now:

1. A name is a text and a space: that of the role which acts, or else of its login, by the catalog of the transaction's own commit. A fate records both, and who gave it.
2. A fate of one's own space is one's own. One of another space is nothing to one, unless the two are [tied](#ties).
3. A fate in no space belongs to the space that its roles have since entered. Until then it is their own, and any space may mean it.
4. Any other fate that may be that of one's own request is **in doubt**. It refuses a copy with 23505, and a commit in doubt makes a question fail with 42501.

A copy in doubt gets 23505, and not 42501, since the guide sends a client from there to `tidewater.outcome`. Any other code means "not committed", and invites a retry under a new name.

A text that has no row is free by any catalog, and that is every usual fare. So all judging is at the gateway, in `sql/nameowner`, where it may take a pass over the catalog. Fates of formats 9 to 11 are judged by the same code, and until format 12 it writes their lists, which nodes of 0.3.0 judge as before.

| for a role that changes its space | why not |
| --- | --- |
| list the space's roles in each fate, as format 11 does | [9 KB a name](bugs/name-lists-every-role-of-its-space.md) with 3,000 logins, and it knows nothing of later changes |
| look only at where the first giver is now | a `false` in the old space would not bind a gate that has moved since, and a dropped giver is nowhere |
| note that two spaces have exchanged a member | all names of two tenants would collide for one clerk's sake |
| refuse the change while names are alive | they always are |
| **keep the spaces that each role has left** | we chose this. It never expires, since that would have to trust a clock. So the texts of a role that has moved stay in doubt with its old space |

| for a role in no space, once a space exists | why not |
| --- | --- |
| it may give no name | `tidewater` can be in none, and one tenant's space would stop all other applications |
| it is a stranger to every space, as in 0.3.0 | [an office is told `false` of its commit](bugs/space-is-told-false-of-a-giver-in-no-space.md) |
| **every space's `false` binds it, and its commit is in doubt for every space's question** | we chose this |

We first meant to say `true` to a space of what its newcomer had committed in another. But the newcomer's `order-1001` is not the space's, whose payment would be refused and then called committed. A new name for a space looks the same, and so gets 42501 too.

`TestNamesKeepTheirRuleInAllShortHistories` runs every pair of deeds by seven callers around up to two of twelve changes of roles, and around the finalizing of formats 10 and 11, on real sessions. It takes 25 s of processor time.
With at most one change, the code of 0.3.0 broke the model's rules in 2,553 histories. Our first version broke them once: a name of format 10 was free again for a role that had left its space after the upgrade.

## Ties

The first form of that rule compared only the spaces of the roles that act, and a tester broke it in seven ways. What they share is that a caller can mean more than the one space in which it gives a name.
So there is one test, `isTiedTo`, for requests, questions and functions alike. A tie only ever gives a doubt. Two callers are tied by:

- **a space that either could have meant:** one that it or any of its groups has been in, the one that is set for its login itself, or its login's from before its role got one. A dropped login follows the others if all have left its space.
- **a role:** both act as it, or have one superuser's login.

| for a login that takes a role with a space | why not |
| --- | --- |
| it is tied to all its login's spaces | a pool's login is in every tenant's, so no tenant could be told `false` of another's text |
| it is tied to none | an office under a reporting role is told `false` of its gate's commit |
| it is tied only to the space that is set for the login itself | our first choice. An office that has its space from a group looks just like a pool, and [was told `false`](bugs/office-under-a-role-is-taken-for-a-pool.md) |
| **likewise, and its questions are also for other logins' requests in all its login's spaces** | we chose this. A pool's own requests under two roles stay apart, since it has said each time which it means |

We first meant to note a login's space as one that its taken role had left. But a pool's second tenant is often granted before it gets its space, and would then meet the first for ever. So the catalog counts such changes, a fate records the count, and only older fates are in doubt.

## Moves before format 12

The catalog of format 11 cannot have the spaces that a role has left, so [a move during the upgrade was forgotten](bugs/move-before-format-12-is-not-noted.md).

| for such a move | why not |
| --- | --- |
| note it in the catalog anyway | that changes a released format, and a node of 0.3.0 drops the note at its next schema change |
| refuse it until the upgrade is finalized | that stops a `REVOKE`, which may be urgent, and stops nothing at a node of 0.3.0 |
| work it out from the fates' lists while finalizing | that reads a day's names, and misses a space that has given none |
| tie all spaces that exist then | all tenants would meet for ever |
| **note it in a row of its own, with the roles as they then were** | we chose this. 0.3.0 neither reads nor drops the row, and the same code that follows a schema change finds what 0.3.0 has moved since |

We had first taken the first three for all the options.

## An adjudicator of 0.3.0

A gateway that sees no fate leaves a name to the adjudicator. Ours sends it back if one has come since. That of 0.3.0 [commits it unless the two lists meet](bugs/false-then-commit-under-an-old-adjudicator.md).

| until format 12 | why not |
| --- | --- |
| list every role that a fate may bear on | a list cannot say "in doubt", so a node of 0.3.0 would tell those roles `true` of a stranger's commit |
| run no named transaction beside an adjudicator | every named write of a hot row would take a round trip, in every upgrade |
| do that only while the adjudicator is old | likewise, for most of the upgrade |
| **do that only for a giver whose ties the lists do not show, and read a call's name first** | we chose this. A space's `false` also lists `tidewater`, which can be in no space and so would always be such a giver |

`TestLastReleaseIsLeftOnlyTheNamesThatItJudgesAlike` compares the two rules on 3,000 random catalogs.

## An empty cluster

0.3.0 says `false` in a cluster in which nothing has been created, and some probes rely on that to see a commit. We [now say 57P03](bugs/outcome-false-before-a-restore.md), and looked for a rule that serves both.

There is none. Take two new clusters, and ask each the same question as `tidewater`. A backup that has the name is about to be restored into one, and the other is being probed.
Nothing of the backup has reached the first, so both are in one state and give one answer. The probe needs `false`, which is wrong in the first at the moment it is given.

| rule | why not |
| --- | --- |
| say `false`, and have the restore refuse if the backup has that commit, as 0.3.0 does | it makes the answer true of this cluster only. The operator restores into another, where the client has leave to send its request again. And one early question costs the whole restore |
| say `false`, and have the restore drop the name | its rows are restored, so the repeat charges twice |
| say `false`, and have the restore drop the transaction | that loses a confirmed commit, and a backup does not tell which rows are whose |
| say `false`, and then refuse every restore | as the first, and any probe bars the restore |
| say NULL | most clients take it for `false` |
| wait for a restore, or refuse only for the first minutes | a restore can begin at any time, so that is the first rule with a delay |
| have the operator say that a restore is to come | a new option, and whoever forgets it has the bug |
| **57P03 until something has been created** | we chose this. No request can have written a row there, so it breaks only a probe, and loudly |

## Where it is kept

- **One key, and 42501 for a stranger.** A back office without its grant would fail loudly. But the error tells that the name has been used, and a stranger that comes first still takes it.
- **A key for each owner.** A transaction would insert two keys and read a third, that of format 9. A superuser's question would have to read one for every role, also for those that have been dropped.
- **One key, whose row lists the fates,** which we chose. A row of format 9 is a list of one fate that is everybody's, so nothing is migrated, and a
  transaction that straddles the upgrade meets its copy on the same key. The row is updated only if two roles use one text.

The owners travel behind the text, after a zero byte, so programs and calls keep their layout. No node sends them before format 10.

## What it costs

- A superuser is told `true` if any role has committed the text.
- A stranger that uses a text while its owner's transaction is open can cost that a conflict, once for each role that it has.
- A fate in a space stores the space's name and eleven bytes, and under a role also the space that is set for its login. One in none stores three bytes for each role that its giver is in.
