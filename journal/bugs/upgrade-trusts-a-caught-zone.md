# An upgrade trusted an index whose function could now read more zones

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestMeaningsChangeWithTheCatalogAndNotBefore` in `internal/sql/sqltest`, and `TestNewZonesAreWithheld` in `internal/sql/types`
- **Found by:** a tester of upgrades, on real processes. No release had it

**How it showed.** A function cast a text to a time, or else gave NULL. After the upgrade it could read `IST`, so its unique index missed rows and took a duplicate.

**Cause.** About 160 zones were added with no look at the format, and no step for what had been computed without them.

**Fix.** A node knows none of them before format 10. A step to that format set aside what a function had computed that catches errors and may read a time. [An audit](../audits.md) has since taken its place.

**Cost.** That of the audit.
