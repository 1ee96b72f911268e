# A commit of a few kilobytes kept every reader of the changes busy for minutes

- **Kind:** security
- **State:** mended
- **Test:** `TestPaddingOfACommitIsBounded` in `internal/txn`; also the attack `padded-commit` of `TestLimitsHoldAgainstAHostileClient`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Sixty blank values of `char(10000000)` made each reader of `tidewater.changes` wait 8 s. One commit could have had
400,000 of them, which is 4 TB that no reader would ever get past.

**Cause.** A row's trailing spaces were bounded, but a commit's limit went by the stored size, in which they are only a count.

**Fix.** A transaction may write 1 GiB of them.

**Cost.** A new limit, with 54000, for all but the superuser.
