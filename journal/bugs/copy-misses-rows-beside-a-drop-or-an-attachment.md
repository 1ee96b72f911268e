# A serializable copy lacked rows, if its transaction dropped or attached something

- **Kind:** lost data
- **State:** mended
- **Test:** `TestCopyThatClosesItsSourceMissesNoRow` in `internal/harness/sim`
- **Found by:** a reading of the code behind the promises, and then a script on real processes

**How it showed.** A transaction ran `CREATE TABLE AS`, and shut the source's writers out. A writer's row was acknowledged in between, and the copy lacked it. Three ways were shown:
to drop a partition or a function that the writers need; to attach the copy as a partition; and to drop the source, after reading it by an index that had been rebuilt 64 times.

**Cause.** A copy's reads went unchecked unless a list of harms had a match. [The last fix](copy-misses-rows-of-a-source-that-it-closes.md) had made that list longer. It had no drops but of the source, which it knew
by the family of its id, and no change that is stored in a new object. It also lacked databases' grants and settings, overloads, and a refresh beside the copy.

**Fix.** `Catalog.OnlyAdds` takes out what is known to be a mere addition, and demands that the rest be the old catalog, byte for byte. A new partition of an older table, a foreign key to one,
an overload, and a relation that hides another in the default search path are no mere additions. A transaction may instead refresh older views, and then make no other copy.
A review of the fix found `ALTER SEQUENCE … RESTART`, which changes a row and no definition. That counts too.

**Cost.** `DROP TABLE report; CREATE TABLE report AS …` in one transaction is now checked, so beside a large and busy source it must run at `REPEATABLE READ`. That goes for a temporary table too, though nobody else could tell.

**What it does not cover.** A writer that asks the catalog whether the copy exists, or whose own `search_path` puts the copy before the source. Looks at the catalog are not serializable in PostgreSQL either.
