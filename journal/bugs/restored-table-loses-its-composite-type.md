# A restored table had a composite type that did not exist, or labels that its enum lacked

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOneTableGetsTheClustersOwnCompositeType` in `internal/server/backup`
- **Found by:** a tester of backups

**How it showed.** A composite type was dropped and made again as it was, as `tidewater restore --table` advises. The table then came back, but every query of it failed with `type with OID … does not exist`.
And after `RENAME VALUE` on an enum in a composite type's field, the rows came back with the old label, which equalled none of the enum's.

**Cause.** The column's OID was moved as an enum's is, though a composite type's is twice its definition's. The types of fields were compared only by their OIDs.

**Fix.** `Type.Redefined` gives the OID, and the types of fields are compared like the column's own.
