# A prepared statement and a held cursor did not follow `RENAME VALUE`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestMendedCornersAnswerAsInPostgreSQL` in `internal/sql/sqltest`
- **Found by:** testers of clients and of fixes

**How it showed.** After two labels were swapped, a prepared statement's literal followed the label and chose other rows, and a cursor `WITH HOLD` showed the old label.

**Cause.** A prepared statement is kept as it was written, and its labels were read again for a later run. A held cursor keeps its rows as text.

**Fix.** Each notes the enums that its own transaction saw, and its text is translated, by the labels' OIDs, to those that a later transaction sees. Two earlier attempts had failed.

- *The labels went into the hash of the statement's shape,* so that a swap gave 0A000. But a hash cannot tell a swap from a harmless change, such as a type that is made again.
- *`DECLARE` noted the node's latest catalog,* and `FETCH` gave 55006 after a renaming. But that catalog is only a guess, and lacks the transaction's own changes.

[Finished portals](old-label-in-a-finished-portal.md) followed.

**Cost.** A `FETCH` from a held cursor that has an enum takes a snapshot. A transaction that declares a held cursor is not run again beside an adjudicator.
