# A stream ignored its connection's database and settings

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** a review of 8a43593f, on real processes

**How it showed.** A row filter went by Unicode's cases in a database of `LC_CTYPE 'C'`, and so left rows out. One with a pattern ended the stream
with XX000. A `regclass` went as a number, and an interval ignored `IntervalStyle`.

**Cause.** The stream had the schema of no database, a run that was half set up, and its own way to make text.

**Fix.** It has the connection's scope, role and settings, starts its run as a statement does, and takes the text of such values from the planner, as
a cast does.

**Cost.** None. An object is named as it is called when the change is sent.
