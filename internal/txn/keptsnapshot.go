package txn

import (
	"bytes"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// keptSnapshot is the Tx of a cursor at READ COMMITTED. It reads users' tables as they were when the cursor was opened, while the
// transaction's snapshot moves on. Those reads are never checked, and so it records none. The catalog is the transaction's.
type keptSnapshot struct {
	Tx
	t      *readCommitted
	at     clock.Timestamp
	query  uint64
	reader surveyor
}

// keptAhead is how many of an index's entries have their rows fetched together.
const keptAhead = 128

// KeepSnapshot implements ByStatement.
func (t *readCommitted) KeepSnapshot() (Tx, func()) {
	k := &keptSnapshot{Tx: t, t: t, at: t.at, query: t.query, reader: surveyor{s: t.session}}
	t.kept = append(t.kept, k)
	t.keptPin.Store(int64(t.kept[0].at))
	return k, func() {
		if t.kept = slices.DeleteFunc(t.kept, func(other *keptSnapshot) bool { return other == k }); len(t.kept) == 0 {
			t.keptPin.Store(0)
		} else {
			t.keptPin.Store(int64(t.kept[0].at))
		}
	}
}

// enter has the session read at the kept snapshot, until leave.
func (k *keptSnapshot) enter() (leave func()) {
	present := k.t.at
	k.t.at, k.t.newestRead = k.at, max(k.t.newestRead, k.at)
	return func() { k.t.at = present }
}

// Get implements Tx.
func (k *keptSnapshot) Get(key keys.Key, mode ReadMode) ([]byte, error) {
	return k.GetColumns(key, mode, nil, Present)
}

// GetColumns implements Tx.
func (k *keptSnapshot) GetColumns(key keys.Key, mode ReadMode, use *Use, asOf Command) ([]byte, error) {
	if key.Table() < keys.FirstUserTable {
		return k.Tx.GetColumns(key, mode, use, asOf)
	}
	defer k.enter()()
	value, err := k.reader.Get(key, asOf)
	k.t.noteLook(k.query, key, value, mode, use)
	return value, err
}

// Show implements Shower.
func (k *keptSnapshot) Show(key keys.Key, use *Use) { k.t.looks.show(key, use, k.at) }

// Prefetch implements Tx.
func (k *keptSnapshot) Prefetch(wanted []keys.Key) error {
	defer k.enter()()
	return k.reader.Prefetch(wanted)
}

// Scan implements Tx. Other statements run while its query is suspended in a visit.
func (k *keptSnapshot) Scan(span keys.Span, opts ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	if span.Table < keys.FirstUserTable {
		return k.Tx.Scan(span, opts, visit)
	}
	if opts.Leads {
		return k.scanLeads(span, opts, visit)
	}
	span.Start, span.End = bytes.Clone(span.Start), bytes.Clone(span.End)
	first, last := k.t.pageSizes()
	leave := k.enter()
	defer func() { leave() }()
	k.t.noteSummaries(span.Table, &opts)
	return k.t.visitPages(opts.firstPage(span, first, last), opts, new(spanRead), &foundRows{tooMany: true}, func(key keys.Key, value []byte) (bool, error) {
		k.t.noteLook(k.query, key, value, Plain, opts.Use)
		leave()
		defer func() { leave = k.enter() }()
		return visit(key, value)
	})
}

func (k *keptSnapshot) scanLeads(span keys.Span, opts ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	var entries []recent.Row
	visitAll := func() (more bool, err error) {
		var rows []keys.Key
		for _, entry := range entries {
			if len(entry.Value) >= keys.HeaderLen {
				rows = append(rows, entry.Value)
			}
		}
		more, err = true, k.Prefetch(rows)
		for ; len(entries) > 0 && more && err == nil; entries = entries[1:] {
			more, err = visit(entries[0].Key, entries[0].Value)
		}
		entries = nil
		return more, err
	}
	batch := 1
	opts.Leads, opts.Use = false, nil
	err := k.Scan(span, opts, func(key keys.Key, value []byte) (bool, error) {
		if entries = append(entries, recent.Row{Key: key, Value: value}); len(entries) < batch {
			return true, nil
		}
		batch = min(2*batch, keptAhead)
		return visitAll()
	})
	if err == nil {
		_, err = visitAll()
	}
	return err
}
