# Where the time goes, at full size

One machine of 32 cores does not hold `peak` on target, and its nine nodes share a disk, a kernel and their cores with the generator. So it cannot answer this:
on nine machines of four cores, with 60 million cards, do the machines compute, send, write or wait, and which of them is last, and why?
