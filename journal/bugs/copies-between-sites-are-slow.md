# Rows are copied between sites at a few MB a second

- **Kind:** promise
- **State:** mended
- **Test:** `TestCopiesShareABudgetThatGivesWay` in `internal/storage/store`
- **Found by:** a review of the change before its release

**How it showed.** The aim is 50 MB a second. A lab of three nodes had 500,000 rows with 128 MB of hexadecimal text, and west's disk was emptied. West served again after 19 s, which is 7 MB a second.
Before copies were [paced by bytes](../returning-nodes.md) it took 27 s. Each ran once, side by side on three cores. Large chunks of one bucket have gone at 2 MB a second.
A node serves only once its site has all rows. So at that pace an emptied site misses the 60 s of recovery if it has over about 400 MB. The other two sites serve meanwhile.

`tidewater check --large --seed 1392154666 --hold 6s --trials 1 --faults kill-node,pause-node,cut-site,packet-loss,no-datagrams,power-loss,empty-disk,node-away,kill-site` failed in all of four runs on four busy cores.
Once the emptied site served again, some of its scans got 57P03 after 9 s, and large commits and reads of the change feed took over 10 s. No answer was wrong. The link to that site was shown as full at 9 Mbit/s while it fetched the history.
That was mostly [another bug](replay-piles-up-links.md). One of the runs had no groups, raw feeds, trains of datagrams or attempts in the loop.

**Cause.** All of a node's copies together had 2 MiB on their way, which allows 19 MB a second over 110 ms. Each bucket began again with the smallest chunk. And each pause between chunks took the stream back to its opening rate.

**Fix.** Up to 16 MiB are on their way, in trains of chunks: see [refilling a site](../refilling.md).

**Cost.** That much memory. The time still grows with the data: a minute is enough for about 3 GB a node.
