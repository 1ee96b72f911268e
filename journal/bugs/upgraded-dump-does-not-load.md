# After an upgrade, the dump of a `regclass` column's default did not load

- **Kind:** promise
- **State:** mended
- **Test:** `TestUpgradeGivesLiteralsTheSchemasOfWhatTheyName` in `internal/sql/sqltest`
- **Found by:** a tester of the operator's tools

**How it showed.** `about regclass DEFAULT 't'` was dumped as `'t'::regclass`, and got 42P01 under the dump's empty search path. So did a view with `'en'::regtype`.

**Cause.** Such a literal is now stored with its schema, but the conversion of an earlier release's catalog left it bare.

**Fix.** The conversion writes the schema in, if just one schema of the database has the name: `migrate/rebind.go`.

**Cost.** None.

**Repair.** If several schemas have the name, the literal still goes by each session's search path, as it did. So does one that names a function. Define it again before a dump.
