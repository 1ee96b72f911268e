# Changes of a table starve slow writers of its namesake in another schema

- **Kind:** hang
- **State:** open
- **Test:** `TestSlowWriterOutlastsChangesOfANamesake` in `internal/harness/sim`
- **Found by:** fresh testing of the core

**How it showed.** A role truncates its own `other.orders` once a second. Every transaction of over 4 s that writes `shop.orders` then fails at every try.

**Cause.** A transaction relies on a name in all schemas of its database, so that one definition covers every search path. A retry that outlasts every lease reserves no definitions.

**Fix.** Untried. A table that is found could rely on its schema and name, and only the schemas that were searched in vain on their absence. The definitions are hashes that all nodes must agree on, so that needs a change of format.

**Cost.** None.
