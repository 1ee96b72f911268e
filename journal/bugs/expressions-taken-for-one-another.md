# Two different expressions gave one value, and an index of one function answered for another

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/lookalikes.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** The cases `any-and-all-are-taken-for-one-another`, `in-and-not-equal-all-are-taken-for-one-another`,
`functions-of-two-schemas-are-taken-for-one-another` and `widening-cast-is-taken-for-its-column`. So did `n::real::float8` beside
`n::float8`, `s::varchar(2)::text` beside `s::varchar(4)::text`, and two sequences or set-returning functions of one name.

**Cause.** `expr.same` decides what aggregates, sort keys and indexes may be shared. What it compared left out the operator and
the quantifier of a subquery, the schema of a function or a sequence, the types of arguments, and the type of a result before a
cast that changes no value.

**Fix.** It compares all of these. The rule stands on `same`: an op must say all that its code depends on, beside its type and its
arguments.

**Cost.** None.

**Repair.** Indexes were written rightly, and only chosen wrongly. `tidewater.changes` shows what such a statement did, as far
back as it reaches, and a backup has the older rows.
