# An error said that its table was in `public`, wherever it was

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestErrorNamesItsTablesSchema` in `internal/server/pgwire`
- **Found by:** a tester of clients

**How it showed.** A row broke a constraint of `app.t`, and the driver reported the schema `public`.

**Cause.** An error carried no schema, and the protocol's field was filled in as if there were only one.

**Fix.** An error carries its table's schema, also from a rerun and through a PL/pgSQL handler.

**Cost.** A rerun's report of an error may end with one more field, which an earlier node ignores.
