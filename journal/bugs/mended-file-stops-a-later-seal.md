# Log files that had been mended long before kept the cluster from coming back

- **Kind:** hang
- **State:** mended
- **Test:** `TestFilesThatWereMendedDoNotStopALaterSeal` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. A file was zeroed in one site, and later one in another. Each node fetched the entries again, and
status said healthy. When the power then failed and the third site was lost, the epoch never ended, although both had every commit.

**Cause.** It came with [the mark](damaged-end-passes-for-a-torn-one.md). A file that has lost both its mark and its end may have had any
entry. It stayed until the epoch ended, so each later process of the node found it again, and told the seal that its log was damaged.

**Fix.** The file is removed once a process votes, and no earlier one of its node does (`forgetPredecessors` in commitlog/boots.go). One
that still has whole entries goes when it is trimmed.

**Cost.** None.
