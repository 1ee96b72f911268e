# A procedure that had committed got errors that tell clients to repeat it

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestProcedureThatHasCommittedIsNotToldToStartAgain` in `internal/sql/sqltest`
- **Found by:** an outside review of 8a43593f

**How it showed.** A `DO` that had committed writes ended with 57P01 or 55P03. The guide says to send the request again after those, which applied its commits twice.

**Cause.** Only 53000 and 57P03 were turned into 40003.

**Fix.** One list has the errors after which clients try again, and all of them become 40003. 57014 keeps its code, as in PostgreSQL: the client has asked for it, and is not told to repeat.

**Cost.** A program that looks for 55P03 from such a procedure finds the cause only in the error's detail.
