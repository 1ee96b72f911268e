# Names that came with no row could take every disk's reserve

- **Kind:** security
- **State:** mended
- **Test:** `TestBareNamesTakeLittleOfTheReserve` in `internal/txn`
- **Found by:** a test of real processes through their clients

**How it showed.** On small disks that refused rows already, a role with no privilege asked `tidewater.outcome` after new names, until not even a `DROP` committed.

**Cause.** Bare names had an allowance by time, and were not counted against the disks.

**Fix.** While disks are short they count against their role's share. Beyond that each role has a 64th of the reserve for them, so that clients can still learn their outcomes.

**Cost.** A role that has used that gets 53000 for a new name until there is room.
