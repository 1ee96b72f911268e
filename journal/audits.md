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

1. It raises the format in its own catalog, and marks all that is computed as set aside (`migrate/distrust.go`).
2. It goes through each table that has a computed index or a generated column as a [survey](surveys.md), and so catches up with the table's writers before it commits (`engine/audit.go`).
   For an index it adds up the hashes of the entries that the rows should have, and takes off those of the entries that there are (`exec/audit.go`). That is two scans and no lookup, and also finds an entry that no row accounts for.
3. It takes the mark off what agrees, and commits. That aborts the writers that still go by the old meanings.
4. Afterwards the wrong indexes are rebuilt by `REINDEX`, and checks are tested (`engine/mend.go`). A check in doubt costs nothing but a test at each update, and all writers are held to it meanwhile.
   So it needs no catching up, which keeps the hottest tables, such as those of balances, out of step 2.

If step 2 cannot commit, after three tries and 30 s, or a function takes a minute over a few rows, the format rises without it. Step 4 then rebuilds all computed indexes.
Data of formats 4 to 8 is set aside from the first start, since its meanings are gone, and is audited a second later.

The expressions run in a read-only session of the table's owner, with that role's settings (`session/owners.go`). As the superuser's, they could have used its `session_user`.

## Wrong guesses

- We meant to check after the format had risen. Then nothing can keep a unique index in use meanwhile but a scan for each write.
- We took an agreeing audit for proof. But a function that now calls the built-in `inet_client_addr` gave NULL in a session with no client, just as the user's stub had. That call now fails in such a session.
- We meant to rebuild every wrong index. If two schemas have a function of one name, the index may be right for its writers' `search_path` and wrong only for ours. That is left to the user.

## Costs

- Each upgrade reads those tables. With a million rows under a unique index on `lower(mail)` and a check, three nodes on four busy cores and 24 writers, finalizing took 4.2 s. No write was refused, and the slowest took 0.37 s.
- A check that is not true of old rows for another reason, such as `expires > now()`, becomes `NOT VALID`. So does one whose function writes.
- Any other schema change aborts step 2. Beside a client that kept making temporary tables, the same run took 6.1 s and refused no write. A larger database may get the fallback.
