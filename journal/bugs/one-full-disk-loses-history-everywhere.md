# One disk that was full for ten seconds lost a slot at every node, and gave the archive a gap

- **Kind:** lost data
- **State:** mended
- **Test:** `TestProposerWithoutRoomForgetsNoEpochOfAReader` and `TestNodeThatHasRoomAgainFetchesWhatItTrimmed` in `internal/harness/sim`
- **Found by:** a tester, on real processes

**How it showed.** A reader was behind by more than `history_age`, and within 12 times that. One node trimmed its logs for lack of room, as it may. When that node later proposed an epoch,
the slot got 55000 everywhere, and the archiver stopped, although two sites had kept the logs.

**Cause.** The proposer forgot past epochs by what its own disk still kept, and every node removes the logs of a forgotten epoch. A node that had once trimmed past a reader also
gave that reader up for good, and went on saying that its history was whole.

**Fix.** An epoch is forgotten only by facts that all nodes share: its age, the readers' rows and the stores' flushes (`control/history.go`). A node keeps its logs for a reader that it has trimmed past,
and fetches what it trimmed once its logs are a quarter below their bound again.

**Cost.** A slot that is lost now keeps its tenth of each disk until it is dropped, or for 3 days.

**Repair.** A slot that is lost must be dropped, and its tables copied anew. Start an archive in a new place, and then take a backup.
