# The JSON of an aliased row had the aliases as keys

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCornersDifferInSilenceNoMore` and `TestAliasedRowChangesItsKeysOnlyWithItsIndexesRebuilt` in `internal/sql/sqltest`
- **Found by:** PostgreSQL's own tests

**How it showed.** `row_to_json(x)` of `t x (c, d)` had the keys `c` and `d`, where PostgreSQL has the table's names. So did a `record` that was given the row.
A view that had [had to alias a table](whole-row-of-a-join-gains-a-column.md) missed a later `RENAME COLUMN`.

**Cause.** The row was made from the visible names.

**Fix.** From format 11 it has the names of its table or view. Only `(x).c` and `(x).*` go by the aliases.
A first fix had no format. It changed what functions computed node by node, so an index on one missed rows, and a unique one took a duplicate.
Now the catalog's format decides, and the commit that raises it [audits](../audits.md) each index, check and generated column.

**Cost.** `(r).c` still finds a field by its alias where PostgreSQL refuses that, so that stored views go on working.
