# Statements that a client sent before its Terminate were dropped

- **Kind:** lost data
- **State:** mended
- **Test:** `TestLongInputBeforeAGoodbyeIsRun` in `internal/server/pgwire`
- **Found by:** a tester of the documents' promises

**How it showed.** A client sent a slow statement, 80 KiB of insertions and Terminate, and shut its side of the socket. No insertion was run. With 40 KiB all were, and PostgreSQL runs all in both cases.

**Cause.** A statement is stopped if its client has hung up without Terminate. To tell, the server read 64 KiB ahead at most, and took longer input for one that did not end so.
Of the same kind: it looked for the five bytes within one read, which may end among them.

**Fix.** It reads all that is left, and keeps the last five bytes across reads.

**Cost.** What the socket held for a client that has hung up is then held by the process, until it has been run.
