# Which clocks to believe at a start

## The problem

A running cluster [ignores a jump](timestamps.md), but one that starts afresh has nothing else to go by. With all clocks a day ahead, names
that were 20 s old expired, and `tidewater.outcome` said `false` of an acknowledged commit. A black-box test found that (21354f8). And a node with no
role serves after a tenth of a second, so one whose own clock had been wrong since before it started committed for 0.8 s, and `tidewater check` failed.

## The choices

| what is wrong | the choice | the price |
| --- | --- | --- |
| all clocks | an epoch that begins over a minute after its predecessor's cut says so (`Epoch.Resumed`), and the ages of names and history count from then | after a real outage they are kept for up to twice as long. Timestamps stay ahead, since they cannot go back |
| the first to start: two nodes of nine could set the time, if they started 2 s before the rest and agreed | clocks that agree are believed so soon only if they are more than a third of all | otherwise a node waits 10 s for more, and no longer, since so few nodes may be all that there are |
| one | a node that starts waits up to 1.5 s while any other site's clock disagrees with its own (0d1720f), and needs 200 ms in which other sites' clocks are known and agree | each restart pays the 200 ms |

For the first we could have had each store keep its own account of running time. That needs a new record on disk, and a rebuilt store has none.

## What we guessed wrong

- That `Epoch.Resumed` would be enough for names. They [now do go by running time](forgetting.md).
- That fencing within a second was soon enough at a start, too.
- That it was enough for no clock to disagree, which takes no news for good news. Two checks of half an hour passed, and in the third (64c85ad) a node heard west through a
  neighbour 103 ms after its start, before it had compared any clock, and committed for 0.87 s. The 200 ms came of that.
