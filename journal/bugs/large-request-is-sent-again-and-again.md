# A large commit crossed a narrow link several times

- **Kind:** hang
- **State:** mended
- **Test:** `TestLargePacketIsNotRepeatedWhileItCrosses` in `internal/transport`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** In a test of the stream from a gateway to its adjudicator, a request of 20 MiB was sent five times in the 10 s that its
first copy was getting through. All later requests of that gateway wait behind the copies.

**Cause.** It was taken for lost after the time that it needs at 20 MiB a second. A narrow link added 5 s to that, and nothing if a relay
was on the way.

**Fix.** A request of over 2 MiB is waited for while a link on its way, before or after a relay, is working through a backlog.

**Cost.** If it is lost on a link that is busy with other commits, it is sent again only after a second for each MiB.
