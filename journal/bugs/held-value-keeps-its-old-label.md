# A function stored a label that its enum no longer had

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestHeldValueFollowsItsLabel` and `TestLabelThatWasUndoneIsNotStored` in `internal/sql/sqltest`
- **Found by:** a developer who read the code

**How it showed.** A loop over `EXECUTE` renamed a label, and went on to insert the rows that it had read before. They kept the old label,
so no query for the new one found them, and a dump did not load. The same came of a renaming, or an `ADD VALUE`, that an exception handler
had undone.

**Cause.** A value holds its label. A change is refused to code that has looked the enum up, but a `record` of a function that is bound late
can hold a value without that.

**Fix.** Once a statement has changed the schema, such a function gives each value the label that its rank has now, whenever it reads a
variable. One whose rank is gone is refused with 22P02.

**Cost.** After a schema change, such a function copies a record, or an array of enums or records, each time that it reads one whole.

**Repair.** `SELECT … WHERE c::text NOT IN (SELECT enumlabel FROM pg_enum WHERE enumtypid = 'name'::regtype)` finds such rows. Update them
to the right label.
