# Simple reads as calls, with no answer in the log

## The problem

A tenth of `peak` is reads by key. [Their answers left the log](answers.md) when sessions took them back, at about 150 µs each.
