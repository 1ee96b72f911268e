# A name listed every role of its space

- **Kind:** promise
- **State:** mended
- **Test:** `TestNameDoesNotGrowWithItsSpace` in `internal/sql/nameowner`
- **Found by:** a tester of 0.3.0

**How it showed.** With 3,000 logins in a space each name took 9 KB, and `tidewater.outcome` got 53000 after 3,600 answers of `false`.

**Cause.** The list was how a name met those that its space's roles had given elsewhere.

**Fix.** From format 12 a fate has the space and two OIDs. The catalog keeps the spaces that a role has left.

**Cost.** The catalog has an entry for each role that has left a space. It outlasts the role only if that was in two.
