# Memory for messages between nodes

## The problem

A commit allocated 7.5 KB at peak, and much of that was its own bytes on their way. Between sites each byte got new memory at the sender, in the lab's network, at the receiver, and as a packed frame. None of those outlives a second.

## What each change gains

A throw-away benchmark ran both ends of a stream with no socket between them, for writes of 20 KB, which is a packed entry at peak. Its heap is tiny, so it overstates the collector's share.

| | µs a write | bytes allocated | allocations |
| --- | --- | --- | --- |
| before | 129, 113, 119 | 46,000 | 62 |
| segments from a pool (`base/packets`), and one buffer for what is unread | 54, 55, 58 | 4,500 | 40 |
| and no `Codec` on the heap for each packet | 45 (one run) | 2,900 | 6 |

Three more were not timed alone. A packed frame is read into memory that its connection keeps. The lab's network takes its copies from the same pool.
And a train of datagrams may end with a shorter one, as nearly every write does, which spares that one a pass of its own through the kernel.

## What stays as it was

| | why |
| --- | --- |
| a message's own frame, and a new entry | the log's cache and the stores keep those bytes for seconds. To count their owners would cost more than the collector does |
| a raw feed of several entries is joined | a feed of one entry is not copied. One feed for each entry would give a node that is behind more turns to take |
| the 20 messages of an entry | in the simulator, with nine voters, 6 carry it and 14 tell of votes. Only the two from the farther site are spare, and those are what carries on when the nearer site is lost |
