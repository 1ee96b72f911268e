# FOR KEY SHARE kept a time from before the row's last holder

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestKeyShareReadsTheClockAfterAHolderThatWroteTheRow` in `internal/harness/sim`
- **Found by:** a tester, with a script on real processes

**How it showed.** One message locked a row `FOR UPDATE`, updated it, and stored `clock_timestamp()`. Another had it `FOR KEY SHARE`, committed later, and stored an earlier time.

**Cause.** A holder that writes its row is not remembered, since the conflict check tells of it. But `FOR KEY SHARE` is checked only for the row's being there.

**Fix.** For that lock, `drewTooEarly` takes any write of the row for a change of hands.

**Cost.** Such a transaction is run again after any update of the row, if it has drawn a time or an id.
