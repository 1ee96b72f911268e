# With all nodes up and one bad byte in one site, the cluster waited for an operator

- **Kind:** hang
- **State:** mended
- **Test:** `TestTrimmedDiskIsNotTakenForAnEmptyOne` in `internal/harness/sim`, and `TestDiskSpeaksOnlyForItsOwnProcesses` in `internal/storage/commitlog`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, in one of about 2,000 seeds. A voter restarted, and trimmed all its logs before it got its vote back.
The second site died, and the adjudicator wrote on alone. Then the power failed everywhere, and one of those last entries went bad. None of
them had been acknowledged, but the epoch never ended.

**Cause.** A node that started without any log said that it was blank, and a seal does not let a blank disk speak against the entries that
follow damage in another site ([why](bad-byte-in-log-drops-later-commits.md)). It could not tell a disk that was emptied from one that had
nothing to keep. It erred the other way too: an emptied disk passed for the voter's own once it had fetched any log and restarted, and so
did an old copy.

**Fix.** Each process adds itself to the file `log/boots` before it does anything else (`commitlog/boots.go`). A disk is blank if the voter
whose votes are asked for is not in that list. A folder that has segments and no list, as after an upgrade, speaks for all earlier
processes, as it did before.
One whose segments were removed by hand speaks for none (`TestFolderThatHasLostItsSegmentsIsBlank`).

**Cost.** Two more syncs as a node starts.
