# Cached statements keep old versions of the catalog, which no budget counts

- **Kind:** hang
- **State:** mended
- **Test:** `TestKeptStatementsKeepFewVersionsOfTheCatalog` in `internal/sql/engine`
- **Found by:** an hour's run of `bench/soak`

**How it showed.** Beside two or three short connections a second, each with a temporary table and a statement of its own, a node's live heap grew by 8 MiB a minute. After 35 minutes, 270 of its 533 MiB were old catalogs.

**Cause.** The cache of statements counts their trees and plans. But a plan also keeps its version of the catalog, here about 75 KiB, and megabytes with thousands of tables.

**Fix.** The engine lists the versions to which statements have been fitted. Beyond 32 MiB of them, the statements that were last used with the oldest lose their plans.
To drop all plans at that point would have been simpler, but would let one client's schema changes make every fare compile again.

**Cost.** A statement that has not been used through that many schema changes is compiled again. One that stays in use still keeps the one version in which it was compiled.
