# A role that could delete a parent read the child's values, by a type that it had planted

- **Kind:** security
- **State:** mended
- **Test:** `TestCascadeComputesOldIndexEntriesWithNoTypeThatItsCauserPlanted` in `internal/sql/sqltest`
- **Found by:** a tester of a fix

**How it showed.** The child had an index whose function declared a variable of the type `text`. The role put an enum of that name in its
search path, and deleted a parent. The error said which value was no label of it.

**Cause.** [The first fix](cascade-lends-an-owners-rights.md) vetted the functions, tables and views that such a function uses, and not its types.

**Fix.** It also vets each enum, and each table of a `%TYPE` or `%ROWTYPE`, that a body has found by the search path.

**Cost.** The statement gets 42501, also if the function means a third role's type. To write that type's schema avoids it.
