# An upgrade made `'integer'::regtype` mean a user's enum of that name

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestUpgradeTakesNoEnumForATypeThatTheGrammarNames` in `internal/sql/sqltest`
- **Found by:** a tester of a fix

**How it showed.** A role had an enum `"integer"` in its own schema. Another's view with `atttypid = 'integer'::regtype` had two rows before the upgrade, and none after.

**Cause.** [An earlier fix](upgraded-dump-does-not-load.md), which no release had without this one, knew the built-in types only by their names in the catalog, such as `int4`.

**Fix.** A name that the grammar reads as a built-in type is left alone too.

**Cost.** None.
