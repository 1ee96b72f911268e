package adjudicator

import "tidewater/internal/storage/store"

// Whatever the adjudicator remembers of rows is given up all at once when some of it may be wrong [R12]. An answer that a store
// gave before then is in the same doubt, so it must not fill the memory that follows.

// forgetDoubtfulRows gives up all rows in memory if some were wrong, or may have come from a store that was.
func (a *Adjudicator) forgetDoubtfulRows() {
	if a.rows != nil && a.rows.Breach() != nil {
		a.distrust = true
	}
	if fired := a.quarantines.Fired(a.board.View.Load()); !fired && !a.distrust {
		return
	}
	a.distrust = false
	a.dropRows()
	if t := a.term; t != nil {
		t.doubts++
		clear(t.negativeCache.known)
		clear(t.rangeCache.byScope)
		if t.rangeCache.count = 0; len(t.epoch.Logs) == 1 {
			t.beginRows(t.number, t.epoch.Generation, t.last)
		}
	}
}

// readStores is how a term reads the stores. An answer from before a doubt is thrown away, and asked for again.
// done is not called once the term is over.
func (t *term) readStores(read *store.Read, done func()) {
	doubts := t.doubts
	read.Done = func() {
		switch {
		case t.term != t:
		case read.Err == nil && t.doubts != doubts:
			t.readStores(read, done)
		default:
			done()
		}
	}
	// A few keys are answered soonest by this node's own store. Many would take a processor from the deciding.
	const fewKeys = 8
	if read.Spare = ""; len(read.Rows) > fewKeys || t.valve.told == Cold {
		read.Spare = t.board.Self.Node
	}
	t.stores.Start(read)
}
