# A role whose statements were logged could fill the disk

- **Kind:** security
- **State:** mended
- **Test:** `TestOneRolesStatementsCannotFillTheLog` in `internal/server/node`
- **Found by:** a review of the change before its release

**How it showed.** Once a superuser had set `log_statement` for a role, that role could write 64 KiB to its node's log with each statement, without end.

**Cause.** Such lines were exempt from the log's limit, so that no flood would hide one.

**Fix.** Each role has an allowance of its own: 32 MiB, and then 256 KiB a second. Its next line counts those that were left out.

**Cost.** A role could hide its own statements behind a flood, until [those were made to wait](flood-hides-a-logged-statement.md).
