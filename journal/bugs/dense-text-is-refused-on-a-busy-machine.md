# On a busy machine, a long and dense statement was refused as too complex

- **Kind:** promise
- **State:** mended
- **Test:** `TestDenseTextsFitTheirLimits`
- **Found by:** that test, which failed now and then beside other work

A select list of 250 KB, such as `a+a*-a` again and again, is within the stated limits, and got 54000 if the processors were shared.

The parser's process had a second of CPU, and one more for each 256 KiB. That text needs about one second by itself, and more when it shares
a processor's caches. With three copies of the test on one core, all three failed.

It now has one more second for each 32 KiB, and all three pass. The most that any text gets is still 20 s. The price is that a hostile text reaches
that bound at 600 KB, not at 5 MB. Long texts have processes of their own, so short ones do not wait for it.
