# A `COPY FROM` put its values in other columns, if those were renamed while its data arrived

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCopyBesideARenamingGivesWhatOneOrderWould` in `internal/sql/session`
- **Found by:** a tester of a fix

**How it showed.** Two columns swapped their names during a lone `COPY` without a list. It stored `(1,20,10)`, where either order of the two
transactions gives `(1,10,20)`.

**Cause.** [An earlier fix](copy-fails-beside-a-migration.md) ran it with the names that had been announced, whatever those had come to mean.

**Fix.** The names are used only if they are still the table's first, in the same order. Otherwise the statement runs as it was written, as it
would have after the migration.

**Cost.** A `COPY` that meets other columns than it announced is run again only at its gateway.
