# A quick transaction that began with `SKIP LOCKED` got 40001, with no fault in force

- **Kind:** promise
- **State:** mended
- **Test:** `TestNamesDoNotShareTheirConflicts` in `internal/sql/engine`; also `TestDefinitionsTakeNoRoom`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Once, in [C12](../runs/checks.md). A serializable transaction locked a row of `check_turns`, wrote it at once, and
was refused. Nobody else wrote that row. Another client had just created a table of its own.

**Cause.** A definition was a 16-bit hash of its name, and the name of that table's primary key, `checked_myivln5j_55_pkey`, had the same
one as `check_turns`. So its creation counted as a change of the locked table. Neither `SKIP LOCKED` nor the restart just before had any
part. The same accident could give a function 55006 for changing a table that its callers did not use, and a role could pick a name that
aborted the writers of a table that it had no right to.

**Fix.** A definition is 64 bits of a SHA-256. The 16 bits had bounded the rows that schema changes leave, so a change now deletes the keys
of its definitions, which conflicts as well and leaves nothing.

**Cost.** Format 7 between nodes; nothing on disk is converted. A request is some 7 bytes longer for each definition. An older cluster keeps
up to 65,536 empty rows that nothing reads.
