package store

import (
	"bytes"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// keysPerStep is how many keys are added to the filter between two pauses.
const keysPerStep = 20_000

// allKeys is a Bloom filter of every key that the Engine has had since it was opened.
//
// Each insert first asks whether its key is taken, and that is the dearest read for Pebble, which must
// look in every level. The filter answers 97 in 100 of those while it has a byte for each key. It has a
// fixed size and never forgets, so with many more keys than that it is merely of no use.
type allKeys struct {
	keys filter
	// loaded says that the keys from before the opening are in it.
	loaded      atomic.Bool
	stop, ended chan struct{}
}

// loadAllKeys adds the keys of a snapshot to a filter in the background, and then closes it.
func loadAllKeys(snapshot *pebble.Snapshot, keys filter) *allKeys {
	a := &allKeys{keys: keys, stop: make(chan struct{}), ended: make(chan struct{})}
	go func() {
		defer close(a.ended)
		defer snapshot.Close()
		for from := []byte{0}; ; {
			start := time.Now()
			var err error
			// An error leaves the filter unused. Pebble has reported it, if it is damage.
			if from, err = a.load(snapshot, from); err != nil || from == nil {
				a.loaded.Store(err == nil)
				return
			}
			// A node that has just started has better uses for most of its disk and its time.
			select {
			case <-time.After(4 * time.Since(start)):
			case <-a.stop:
				return
			}
		}
	}()
	return a
}

// load adds some keys, and returns the next, or nil after the last.
func (a *allKeys) load(snapshot *pebble.Snapshot, from []byte) (next []byte, err error) {
	it, err := snapshot.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	for n, ok := 0, it.SeekGE(from); ok; n, ok = n+1, it.Next() {
		if n == keysPerStep {
			return bytes.Clone(it.Key()), nil
		}
		a.keys.add(hashOf(it.Key()))
	}
	return nil, nil
}

func (a *allKeys) lacks(hash uint64) bool { return a.loaded.Load() && a.keys.lacks(hash) }

func (a *allKeys) close() {
	close(a.stop)
	<-a.ended
}
