package node

import (
	"runtime"
	_ "unsafe" // for go:linkname
)

// The runtime promises to keep this: see go.dev/issue/67401.
//
//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct {
	enabled bool
	_       [3]byte
	_       uint64
}

// collectorIsMarking is only a hint, since the answer may change at any moment.
//
//go:norace
func collectorIsMarking() bool { return writeBarrier.enabled }

// makeWayForWoken follows the waking of a goroutine that commits wait for. Go queues that behind the caller, and leaves it to an idle
// processor to steal it. But while the collector marks, every idle processor marks too, and looks only at the common queue. All of
// a node's cores would then take turns on one. So the caller goes to that queue itself. See journal/around-deciding.md.
func makeWayForWoken() {
	if collectorIsMarking() {
		runtime.Gosched()
	}
}
