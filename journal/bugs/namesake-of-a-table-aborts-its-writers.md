# A schema change aborts the writers of every table of that name in its database

- **Kind:** hang
- **State:** open
- **Test:** `TestWriterDoesNotMeetAChangeOfItsTablesNamesake` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** A role truncated its own table once a second. Every transaction of over 4 s that wrote a table of the same name, in another schema, failed at each try.

**Cause.** A name's definition spans all schemas, since a search path may lead to any. A very slow retry reserves no definition.

**Fix.** None has been tried. Definitions would have to be of a schema and a name, with a statement relying on one for each schema of its path. Their keys are stored, so that takes a new format.

**Cost.** None.
