# A parent could be deleted although it had a child

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/interleaving.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** The key was `char(3)`, and the child the text `'AB '`. So it was with a `real` key and the `numeric` child 0.1.

**Cause.** A child was cast to its parent's type to find the parent. But the parent looked for children with a plain `=`, which
chose another type.

**Fix.** Both directions take their cast from `foreignKey.conversion`.

**Cost.** None.

**Repair.** Where the two sides of a foreign key differ in type, add the same constraint again under another name. That fails with
the values of an orphan, if there is one.
