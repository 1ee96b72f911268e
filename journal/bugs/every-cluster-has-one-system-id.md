# `IDENTIFY_SYSTEM` gave every cluster the same id

- **Kind:** promise
- **State:** mended
- **Test:** `TestEachKindOfCopyEqualsItsSource` in `test/e2e`
- **Found by:** a review of 8a43593f, by reading

**How it showed.** A reader could not tell a restored cluster from its source.

**Cause.** The id and the timeline were constants.

**Fix.** The id is the number that the cluster drew when it was founded. The timeline rises whenever members are abandoned.

**Cost.** A cluster's id changes once, at the upgrade.
