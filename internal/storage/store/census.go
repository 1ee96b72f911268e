package store

import (
	"bytes"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// censusStep is how many keys a census counts between its pauses.
const censusStep = 20_000

// census is a filter of every key that the Engine has had since it was opened.
//
// Each insert first asks whether its key is taken, and that is the dearest read for Pebble, which must
// look in every level. The filter answers 97 in 100 of those while it has a byte for each key. It has a
// fixed size and never forgets, so with many more keys than that it is merely of no use.
type census struct {
	keys filter
	// taken says that the keys from before the opening are in it.
	taken       atomic.Bool
	stop, ended chan struct{}
}

// takeCensus counts the keys of a snapshot in the background, and then closes it.
func takeCensus(snapshot *pebble.Snapshot, keys filter) *census {
	c := &census{keys: keys, stop: make(chan struct{}), ended: make(chan struct{})}
	go func() {
		defer close(c.ended)
		defer snapshot.Close()
		for from := []byte{0}; ; {
			start := time.Now()
			var err error
			// An error leaves the filter unused. Pebble has reported it, if it is damage.
			if from, err = c.count(snapshot, from); err != nil || from == nil {
				c.taken.Store(err == nil)
				return
			}
			// A node that has just started has better uses for most of its disk and its time.
			select {
			case <-time.After(4 * time.Since(start)):
			case <-c.stop:
				return
			}
		}
	}()
	return c
}

// count adds some keys, and returns the next, or nil after the last.
func (c *census) count(snapshot *pebble.Snapshot, from []byte) (next []byte, err error) {
	it, err := snapshot.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	for n, ok := 0, it.SeekGE(from); ok; n, ok = n+1, it.Next() {
		if n == censusStep {
			return bytes.Clone(it.Key()), nil
		}
		c.keys.add(hashOf(it.Key()))
	}
	return nil, nil
}

func (c *census) lacks(hash uint64) bool { return c.taken.Load() && c.keys.lacks(hash) }

func (c *census) close() {
	close(c.stop)
	<-c.ended
}
