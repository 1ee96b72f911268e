# A writer whose user is no role did not hear of a new schema of its name

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestWriterWhoseUserIsNoRoleHearsOfItsOwnSchema` in `internal/sql/engine`
- **Found by:** a review of [the fix for namesakes](namesake-of-a-table-aborts-its-writers.md), which caused it. No release had it.

**How it showed.** In a cluster without a password, the user `guest` wrote `t`. Another client made `guest.t`, to which that name then led. The writer still committed, where a role gets 40001.

**Cause.** A `"$user"` that stands for no schema relied on the schemas that are named after roles, and this user is none.

**Fix.** Such a user relies on the schema of its own name, whether or not that exists.

**Cost.** Such users no longer share their plans with others.
