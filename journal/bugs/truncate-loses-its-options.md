# A TRUNCATE went out without CASCADE and RESTART IDENTITY

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** a review of 8a43593f, on real processes

**How it showed.** A subscriber's sequences were not restarted.

**Cause.** Nothing recorded the options.

**Fix.** A row beside the retired definition has them. Tables that are emptied together with different options get one message for each set, with all
the tables that have at least those.

**Cost.** One small row for each such table.
