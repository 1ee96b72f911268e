# A function or a DO block could not create a temporary table

- **Kind:** promise
- **State:** mended
- **Test:** `TestFunctionMakesAConnectionsFirstTemporaryTable` and `TestScripts` (nested.txt) in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** It got 0A000 in a connection that had no temporary table yet, and 55006 in any other.

**Cause.** A connection got its schema only by the words of the client's own statements. And all its temporary objects have one definition, so making
one seemed to change what the running code relied on.

**Fix.** A schema change in a function can give the connection its schema. Running code is compared with the change name by name.

**Cost.** None.
