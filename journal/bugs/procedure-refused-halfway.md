# A procedure that had committed was told that it could be sent again

- **Kind:** promise
- **State:** mended
- **Test:** `TestNoFaultRepeatsOrSkipsAPartOfAProcedure` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** A `DO` committed two turns of its loop, its node was cut off, and the client got 57P03. The contract says that such a request has
committed nothing, and that it should go to another node at once. That would have applied the two turns twice.

**Cause.** The error of the statement's last transaction was given as that of the statement. A hint said the rest, but programs read only the code.

**Fix.** Once a statement has committed a write, 57P03 and 53000 become 40003. That is done where every error leaves the session, so it also covers one that
is raised within an attempt. Codes that PostgreSQL gives halfway through a procedure are kept.

**Cost.** None.
