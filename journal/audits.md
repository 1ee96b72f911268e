# Audits: what an upgrade may trust

## The problem

Index entries, generated values and the verdicts of checks outlast the release that computed them. When a format changes what an expression gives, an index misses rows, and a unique one takes duplicates.
We knew from six bugs of this kind, such as [this one](bugs/upgrade-trusts-what-no-list-names.md). Each had been mended by one more search of the functions' texts.

## Options

| option | what came of it |
| --- | --- |
| A list of what has changed, searched for in the texts | Formats 8 to 11 had five such searches. Testers found three misses after 0.3.0 alone. Each false hit stopped a table's writes until somebody ran `REINDEX` |
| A list of what has not changed | It was used for formats before 8. It missed `date_trunc` with a zone, and could say nothing of a user's function |
| Set aside all that leads to a user's function | Not built. It misses a change in a built-in function, as `to_char` and the zones have in format 12 |
| Set aside everything, and rebuild it | Right, but a unique index on `lower(mail)` would refuse writes for as long as its rebuild takes, at every upgrade. It remains as the fallback |
| **Compare with the rows, in the transaction that raises the format** | Chosen |

## How it works

Meanings go by the catalog of a transaction, and by nothing else. So one transaction can have the new meanings while all others still have the old.

1. It raises the format in a copy of the catalog, and marks all that is computed as set aside (`migrate/distrust.go`).
2. It goes through each table that has a computed index or a generated column as a [survey](surveys.md), and so catches up with the table's writers before it commits (`engine/audit.go`).
   For an index it adds up the hashes of the entries that the rows should have, and takes off those of the entries that there are (`exec/audit.go`). That is two scans and no lookup, and also finds an entry that no row accounts for.
3. It reads the catalog again, audits the tables that have come or changed meanwhile, takes the mark off what agrees, and commits. That aborts the writers that still go by the old meanings.
4. Afterwards the wrong indexes are rebuilt by `REINDEX`, and checks are tested (`engine/mend.go`). A check in doubt costs nothing but a test at each update, and all writers are held to it meanwhile.
   So it needs no catching up, which keeps the hottest tables, such as those of balances, out of step 2.

If step 2 cannot commit, after three tries and 30 s, or a function takes a minute over a few rows, the format rises without it. Step 4 then rebuilds the computed indexes.
Data of formats 4 to 8 is set aside from the first start, since its meanings are gone, and is audited a second later.

The expressions run in a read-only session of the table's owner, with that role's settings (`session/owners.go`). As the superuser's, they could have used its `session_user`.

## When the session differs

A function may be declared immutable and yet go by its writers' time zone, settings, role or path. So what disagrees with the rows is tested under the former format too, in the same session (`engine/verdicts.go`).

| under the former format | depends on the session | verdict |
| --- | --- | --- |
| it agrees with the rows | either | The meaning has changed, and the session is like the writers'. Rebuilt |
| it disagrees too | no | It was wrong before, as after an earlier upgrade or with another machine's zones. Rebuilt |
| it gives the same values and errors | yes | Kept, and logged. This [can miss a change](bugs/upgrade-cannot-see-the-writers-session.md) |
| it gives others again | yes | Set aside, and left to the user |

It depends on the session if a far eastern or western zone changes it, if it meets a missing name or privilege, or if its texts lead to a word such as `current_setting` or to a name that the path decides (`engine/bysession.go`).
We did not try other roles' settings: a role could then choose, by its path, what code the owner runs.

## Wrong guesses

- We meant to check after the format had risen. Then nothing can keep a unique index in use meanwhile but a scan for each write.
- We took an agreeing audit for proof. But a function that now calls the built-in `inet_client_addr` gave NULL in a session with no client, just as the user's stub had. That call now fails in such a session.
- For the former meanings we first lowered the format of the converted catalog. But a step may edit functions, as that for numeric zones does, so the migration asks the stored one.
- We meant to rebuild every index that disagrees. It may be [right for its writers](bugs/audit-takes-its-session-for-the-writers.md), and wrong only for our session.

## Costs

- Each upgrade reads those tables. With a million rows under a unique index on `lower(mail)` and a check, three nodes on four busy cores and 24 writers, finalizing took 4.2 s. No write was refused, and the slowest took 0.37 s.
- A check that is not true of old rows, and does not depend on the session or the time, becomes `NOT VALID`.
- A change of a function, a view or an enum makes step 2 start again, and any schema change in its last round trip does.
