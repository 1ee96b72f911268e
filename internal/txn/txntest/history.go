package txntest

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// With these a Database is the simulator's model: it follows a cluster's commits, and between two of them
// shows what a transaction would do alone.

// Apply commits writes, and checks nothing.
func (db *Database) Apply(writes []keys.Write) {
	db.mu.Lock()
	defer db.mu.Unlock()
	at := db.tick()
	for _, w := range writes {
		_, r, ok := db.rows.Get(order(w.Key))
		if !ok {
			r = &row{key: w.Key}
			db.rows.ReplaceOrInsert(order(w.Key), r)
		}
		r.versions = append(r.versions, version{at, w.Value})
	}
	db.commits = append(db.commits, txn.Commit{Start: at - 1, Timestamp: at, Writes: writes})
}

// Mark returns a timestamp below all later commits.
func (db *Database) Mark() clock.Timestamp {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.tick()
}

// Undo takes back what has been written to users' tables since a mark, and returns that.
func (db *Database) Undo(mark clock.Timestamp) (undone []keys.Write) {
	db.mu.Lock()
	defer db.mu.Unlock()
	for i := len(db.commits) - 1; i >= 0 && db.commits[i].Timestamp > mark; i-- {
		var kept []keys.Write
		for _, w := range db.commits[i].Writes {
			if w.Key.Table() < keys.FirstUserTable {
				kept = append(kept, w)
				continue
			}
			_, r, _ := db.rows.Get(order(w.Key))
			if r.versions = r.versions[:len(r.versions)-1]; len(r.versions) == 0 {
				db.rows.Delete(order(w.Key))
			}
			undone = append(undone, w)
		}
		db.commits[i].Writes = slices.Clip(kept)
	}
	return undone
}
