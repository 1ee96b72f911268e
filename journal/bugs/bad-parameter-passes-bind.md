# A parameter that its type could not read was refused at `Execute`, and not at `Bind`

- **Kind:** promise
- **State:** mended
- **Test:** `TestBindRefusesAParameterThatCannotBeRead` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** The error had PostgreSQL's SQLSTATE, but followed `BindComplete`. A portal that was never run gave none, and its
transaction could commit. No statement ran with such a value.

**Cause.** Parameters are read by the attempt that uses them, within its budgets. After a `Parse` in the same request their types are not
known until that attempt has its snapshot.

**Fix.** Where the types are known, `Bind` reads up to 16 KiB of parameters itself. Otherwise, and for the labels of enums, it has an op of
its own in the program. An `Execute` that comes next absorbs that op, so the usual request is the program that it was, and `BindComplete` is
held back for its answer. If what such an `Execute` refuses is a label, or over 16 KiB, its error still follows `BindComplete`, with no
other reply or effect between the two but the portal's description. A parameter of `regclass` or its kin is text, and is looked up when the statement reaches it.

**Cost.** Small parameters are read twice. A request in which a `Bind` keeps its op is run again only at its gateway.
