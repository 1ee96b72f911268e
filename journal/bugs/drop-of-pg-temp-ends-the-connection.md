# `DROP SCHEMA pg_temp CASCADE` ended the connection

- **Kind:** promise
- **State:** mended
- **Test:** `TestSessionOutlastsItsOwnDropOfItsTemporarySchema` in `internal/sql/session`
- **Found by:** a review of earlier fixes, on real processes

**How it showed.** A superuser's connection was ended a few seconds later, with a message that blamed its node's removal.

**Cause.** A session whose schema has gone is taken to have lost its tables unawares.

**Fix.** A connection's own drop empties its schema, and leaves that in place.

**Cost.** None.
