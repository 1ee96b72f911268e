# With one site away, a node that had been cut off stayed behind, and its site did not serve

- **Kind:** hang
- **State:** mended
- **Test:** `TestRestartDoesNotForgetWhyTheLogsWereTrimmed` in `internal/harness/sim`
- **Found by:** the simulator

**How it showed.** In seed 42107090 with an operator, under `spread`, with one node at east and two at west. West-1 was cut off for 3 s. Central
went away meanwhile, and then all the others restarted. East served again, but west-1's frontier stayed where it was for the 94 s that central was away, and
both nodes of west refused their clients with 57P03. Status said to bring central back, but did not list it as awaited. It is the only such run among 12,000 with an operator.

**Cause.** East had rightly trimmed 0.9 s of a log that west-1 lacked, since two sites had flushed it. That is known only in memory, and the restart
erased it. Without central it cannot be learned again, so west-1 never finds it safe to copy its store anew (`superseded` in `frontier/repair.go`).
A script shows the same under `auto`, and at e44cd9a. No data is at risk.

**Fix.** Each node notes that timestamp in the file `log/secured`, before it trims (`commitlog/secured.go`). It counts only in the generation in which it was noted.
What is read from there lets a store be rebuilt from newer copies, and nothing else. In particular it gives up no entries of a damaged log,
since the two stores may have been lost with the restart. A write that fails holds up no trimming.

**Cost.** Two syncs whenever the timestamp has risen, at most once a second, off the commit path. 8 bytes in a ping.
