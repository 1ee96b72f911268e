# A very slow retry locked its rows ahead of its advisory lock

- **Kind:** promise
- **State:** mended
- **Test:** `TestSlowRetryHoldsNoRowWhileItWaitsForItsFirstLock` in `test/e2e`
- **Found by:** a review

**How it showed.** Two clients took one advisory lock first, and then wrote a row. One took over 4 s, and had lost twice to other writers. The second's `COMMIT` then got 55P03 after 10 s, though their order of locks allows no deadlock.

**Cause.** Such a retry has its rows locked before its first statement. It then waited for the advisory lock, whose holder waited for the rows.

**Fix.** A first statement gives that turn up before it waits for another kind of lock, asks for it again afterwards, and takes its snapshot then.

**Cost.** Such a retry stands in line twice. If it takes the advisory lock only after it has used a table, the deadlock can still come, and ends with 55P03.
