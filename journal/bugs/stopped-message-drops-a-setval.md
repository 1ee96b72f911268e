# A message that was stopped dropped a `setval` that PostgreSQL keeps

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestSetvalOutlastsATimeoutOfItsMessage`, `TestDrawBesideAWaitingMessageSeesItsSetval`, `TestSetvalInTheMidstOfAScanWaitsForItsRun`, `TestRerunDrawsFromWhereItsSetvalSaid`, `TestMessageThatStopsAtARowSetsNoSequenceBack` and `TestRetryKeepsItsSetvalInItsTurn` in `internal/harness/sim`, and `TestTerminatedMessageKeepsItsSetval` in `internal/sql/session`
- **Found by:** a tester, on real processes

**How it showed.** A message ended with 57014 or 55P03, and its `setval` had followed a write, or went back while another client drew. Or its connection was terminated. The sequence was as before.

**Cause.** A message learns only at its commit whether its rows were free, and so whether PostgreSQL would have come to the call. Nobody could see the `setval` before then. And only two codes counted as a stop.

**Fix.** Each call notes the rows that came before it. A stopped message tries their locks, and keeps the calls before the first that is taken. That goes for 57P01 and 54000 too.
A call to which the run has come without reading a row is made by every run. So it takes effect before the message waits, sleeps or has worked for 100 ms, and later runs find it made.
To commit each at its call would have cost a script of 500 `setval` as many round trips. [A part is left](draw-passes-a-setval-that-rests-on-rows.md).

A tester broke the first fix in three ways. A lock that was let go just after the stop passed for one that was never met, so a sequence went back behind rows that were still there.
The draws of a discarded run went ahead with its `setval`, so the next run's rows began further on. And a retry's `setval` waited for the retry's own turn.
So a call goes back only if a later row explains the stop, and goes ahead only alone, once, and outside a turn.

**Cost.** The error comes up to two round trips later. A `setval` that goes back after a write needs a fresh snapshot, so what comes before it is run twice. One that goes ahead of its message takes two round trips.
