package node

import (
	"log/slog"
	"runtime"

	"tidewater/internal/adjudicator"
	"tidewater/internal/adjudicator/threads"
	"tidewater/internal/sql/filter"
	"tidewater/internal/sql/session"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// Beyond usefulThreads, the part of a batch that is decided one by one takes most of the time.
const usefulThreads = 8

// unpackerWorth is the bytes of requests for which an adjudicator wakes the thread that decodes.
const unpackerWorth = 128 << 10

// newReruns gives an adjudicator its SQL, for so many threads. With 0, they may have half of the machine: the
// rest is for the commit log, the network, and the node's clients and store.
func newReruns(sql *session.Engine, count int, logger *slog.Logger) (_ adjudicator.Reruns, stop func()) {
	if count == 0 {
		count = min(max(runtime.GOMAXPROCS(0)/2, 1), usefulThreads)
	}
	runners, stopRunners := txn.Watched(logger, count, func() adjudicator.Runner { return txn.NewRunner(sql.NewRerun()) })
	pool, unpacker := threads.NewPool(count), threads.NewPool(2)
	reruns := adjudicator.Reruns{
		Run: runners[0], ApplyDelta: types.ApplyDelta, Compile: filter.CompileCounted,
		Threads: adjudicator.Threads{Pool: pool, Helpers: runners[1:], LeastWork: threadWorth, LeastBytes: unpackerWorth},
	}
	if count > 1 {
		reruns.Threads.Unpacker = unpacker
	}
	return reruns, func() {
		pool.Close()
		unpacker.Close()
		stopRunners()
	}
}
