package adjudicator

import (
	"testing"
	"time"

	"tidewater/internal/base/keys"
)

func (b *bench) useThreads(count int) {
	b.Threads = Threads{Count: count, Always: true}
	b.term.threads = nil
	b.term.startThreads()
}

// Each request moves one counter. The cold ones also need a row that the counter's value names, and that is never in memory.
func TestRequestsWhoseKeysFollowAHotRowAllCommit(t *testing.T) {
	const cold, turns, hotPerTurn = 20, 40, 5
	counter := ownRow(0)
	for way, brought := range map[string][]Access{"requests": {counter}, "former calls": nil} {
		b, fetchedFor := newBench(t), map[byte]byte{}
		b.submit(rewrite(counter.Key, 1))
		b.reruns.Run = func(source Source, program []byte, _ Allowance) Result {
			n, next := program[0], source.Get(counter.Key)[0]+1
			if n <= cold && fetchedFor[n] != next {
				fetchedFor[n] = next
				source.Get(ownRow(int(next)).Key)
			}
			return Result{Writes: []keys.Write{{Op: keys.Update, Key: counter.Key, Value: []byte{next}}}}
		}
		for range cold {
			b.send(brought...)
		}
		for range turns {
			for range hotPerTurn {
				b.send(brought...)
			}
			for _, x := range b.term.waiting {
				if x.state != ended && x.fetching > 0 {
					b.term.resume(x) // As if a store had answered.
				}
			}
			b.runFor(time.Millisecond)
		}
		commits, fetches := int(b.Counters.Commits.Load()), b.Counters.Fetches.Load()
		each := uint64(2) // One in vain, and one with the counter retained.
		if commits != len(b.sent) || fetches > each*cold {
			t.Errorf("%d of %d %s committed, after %d fetches", commits, len(b.sent), way, fetches)
		}
	}
}
