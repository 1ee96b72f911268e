# A dump loaded with other defaults or swapped columns, or not at all

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/bindings.txt`, `TestStoredAndShownDefinitionsKeepTheirMeaning` and `TestDumpsKeepWhatDefinitionsMean` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `dump-zeroes-intervals`: `interval '30' day` became zero. `dump-forgets-view-columns`: a view's columns had the names of its query's.
`dump-of-grouped-view-does-not-load`: a view came before the primary key by which it groups. Likewise a dump with a literal of `regclass` that had no cast, or of
`regproc`, did not load.

**Cause.** The literal was read without its modifier. The names were only in the view's columns. Nothing recorded that the view depends on the key.

**Fix.** The modifier is used, `pg_get_viewdef` names the outputs, and the key is among what the view uses, so that it is in `pg_depend` and cannot be dropped alone.
Literals that name things are stored with their schemas, and follow them.

**Cost.** None.

**Repair.** Take dumps again. In a database that was loaded from one, look for `'00:00:00'::interval` in `pg_dump --schema-only`, and compare the views that had lists of columns.
