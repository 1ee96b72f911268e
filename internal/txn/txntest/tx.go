package txntest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
	"tidewater/internal/txn"
)

// tx implements txn.Tx.
type tx struct {
	db    *Database
	ctx   context.Context
	opts  txn.Options
	start clock.Timestamp

	txn.Buffer
	// writes counts the calls of Write.
	writes int

	// The reads that are to be checked at commit.
	keys      map[string]keys.ColumnMask
	spans     []spanRead
	forUpdate bool
	// oneMessage says that it is an attempt of Run. counters are the writes that commit even if it fails.
	oneMessage bool
	counters   []keys.Write
}

type spanRead struct {
	keys.Span
	used keys.ColumnMask
}

func newTree[V any]() *btreemap.BTreeMap[string, V] {
	return btreemap.New[string, V](16, strings.Compare)
}

// order drops a key's bucket, which its columns determine, so that a table's rows sort together.
func order(key keys.Key) string { return string(key[1:]) }

// within yields the entries of a tree that lie between a span's bounds.
func within[V any](tree *btreemap.BTreeMap[string, V], span keys.Span, yield func(V)) {
	table := binary.BigEndian.AppendUint32(nil, uint32(span.Table))
	end := string(table) + string(span.End)
	if len(span.End) == 0 {
		end = string(keys.PrefixEnd(table))
	}
	for _, v := range tree.Ascend(btreemap.GE(string(table)+string(span.Start)), btreemap.LT(end)) {
		yield(v)
	}
}

func (t *tx) checks(mode txn.ReadMode) bool {
	return mode != txn.Unchecked && (mode != txn.Plain || t.opts.Isolation == txn.Serializable)
}

func (t *tx) noteRead(key keys.Key, mode txn.ReadMode, use *txn.Use) {
	t.forUpdate = t.forUpdate || mode.Locks()
	if t.checks(mode) {
		if t.keys == nil {
			t.keys = map[string]keys.ColumnMask{}
		}
		used := partsOf(use)
		if mode.Locks() {
			used = keys.Whole
		} else if earlier, ok := t.keys[string(key)]; ok {
			used = used.Union(earlier)
		}
		t.keys[string(key)] = used
	}
}

func partsOf(use *txn.Use) keys.ColumnMask {
	if use == nil {
		return keys.Whole
	}
	return use.Columns
}

func (t *tx) dependsOn(w keys.Write) bool {
	if used, read := t.keys[string(w.Key)]; read && used.Meets(w.Changed) {
		return true
	}
	_, written := t.Own(w.Key, txn.Present)
	return written || slices.ContainsFunc(t.spans, func(s spanRead) bool { return s.Contains(w.Key) && s.used.Meets(w.Changed) })
}

func (t *tx) Get(key keys.Key, mode txn.ReadMode) ([]byte, error) {
	return t.GetColumns(key, mode, nil, txn.Present)
}

func (t *tx) GetColumns(key keys.Key, mode txn.ReadMode, use *txn.Use, asOf txn.Command) ([]byte, error) {
	t.noteRead(key, mode, use)
	if value, own := t.Own(key, asOf); own {
		return value, nil
	}
	t.db.mu.RLock()
	defer t.db.mu.RUnlock()
	if _, r, ok := t.db.rows.Get(order(key)); ok {
		return r.valueAt(t.start), nil
	}
	return nil, nil
}

// TryLock implements txn.Tx. Nobody waits in this database, so every row is free.
func (t *tx) TryLock(key keys.Key, mode txn.ReadMode, _ txn.LockPolicy) (bool, error) {
	t.noteRead(key, mode, nil)
	return true, nil
}

func (t *tx) Skim(_ *txn.Skims, key keys.Key, use *txn.Use, asOf txn.Command) ([]byte, error) {
	return t.GetColumns(key, txn.Plain, use, asOf)
}

func (t *tx) Skipped(*txn.Skims, keys.Key)       {}
func (t *tx) Sorted([]keys.Key, txn.ScanOptions) {}

func (t *tx) Rely(definitions []keys.Definition) {
	for _, d := range definitions {
		t.noteRead(d.Key(), txn.Guard, nil)
	}
}

func (t *tx) Prefetch([]keys.Key) error { return nil }

// Prefetches implements txn.Tx. It says yes, so that tests take the same paths as a gateway.
func (t *tx) Prefetches() bool { return true }

// visible returns the span's rows in order.
func (t *tx) visible(span keys.Span, asOf txn.Command) []recent.Row {
	rows := t.WritesIn(span, asOf)
	written := len(rows) > 0
	t.db.mu.RLock()
	within(t.db.rows, span, func(r *row) {
		if _, own := t.Own(r.key, asOf); !own {
			rows = append(rows, recent.Row{Key: r.key, Value: r.valueAt(t.start)})
		}
	})
	t.db.mu.RUnlock()
	if written {
		slices.SortFunc(rows, func(a, b recent.Row) int { return bytes.Compare(a.Key[1:], b.Key[1:]) })
	}
	return slices.DeleteFunc(rows, func(r recent.Row) bool { return r.Value == nil || !span.Contains(r.Key) })
}

func (t *tx) Scan(span keys.Span, opts txn.ScanOptions, visit func(keys.Key, []byte) (bool, error)) (err error) {
	span.Start, span.End = bytes.Clone(span.Start), bytes.Clone(span.End)
	rows := t.visible(span, opts.AsOf)
	if opts.Reverse {
		slices.Reverse(rows)
	}
	rows, packed := t.summarized(rows, opts)
	for i, r := range rows {
		if i >= len(rows)-packed {
			r.Value = opts.Summarizer.Unpack(r.Value)
		}
		if opts.Match != nil && !opts.Match(r.Key, r.Value) || !opts.Buckets.Empty() && !opts.Buckets.Has(r.Key.Bucket()) {
			continue
		}
		if opts.Mode.Locks() {
			t.noteRead(r.Key, txn.ForUpdate, nil)
		}
		var more bool
		if more, err = visit(r.Key, r.Value); more && err == nil {
			continue
		}
		if opts.Reverse {
			span.Start = r.Key.Columns()
		} else {
			span.End = append(bytes.Clone(r.Key.Columns()), 0)
		}
		break
	}
	if opts.Mode == txn.Guard || t.checks(txn.Plain) {
		t.spans = append(t.spans, spanRead{span, partsOf(opts.Use)})
	}
	return err
}

func (t *tx) Write(op keys.Op, key keys.Key, value []byte) error {
	if t.writes++; t.writes > txn.MaxWrites {
		return pgerr.New(pgerr.LimitExceeded, "a transaction may make %d writes", txn.MaxWrites)
	}
	t.Put(op, key, value)
	return nil
}

// netWrites returns one write for each key that changed, in the order first made.
func (t *tx) netWrites() []keys.Write { return append(t.AppendWrites(nil), t.counters...) }

func (t *tx) MayCount() bool            { return t.oneMessage }
func (t *tx) Snapshot() clock.Timestamp { return t.start }
func (t *tx) UsedClaim(clock.Timestamp) {}
func (t *tx) Clock(began int64) int64   { return max(t.db.TimeOfDay(), began) }

func (t *tx) WriteCounter(op keys.Op, key keys.Key, value []byte) error {
	t.counters = append(t.counters, keys.Write{Op: op, Key: bytes.Clone(key), Value: bytes.Clone(value)})
	return nil
}

func (t *tx) Commutative(keys.Key, []byte) {}

func (t *tx) Padded(int) error { return nil }

func (t *tx) Step(int) error {
	if t.ctx.Err() == nil {
		return nil
	}
	if cause, ok := errors.AsType[*pgerr.Error](context.Cause(t.ctx)); ok {
		return cause
	}
	return pgerr.New(pgerr.QueryCanceled, "canceling statement due to user request")
}

func (t *tx) Changes(after clock.Timestamp, limit int) ([]txn.Commit, error) {
	commits := t.db.commitsOf(after, limit, keys.Table.InChangeFeed)
	for i := 0; i < len(commits) && t.db.opts.InPieces; i++ {
		t.db.stage(&commits[i])
	}
	return commits, nil
}

func (t *tx) KeepsOrder() bool { return !t.db.opts.InPieces }

// stage moves a commit's writes to users' tables into one piece, by table, bucket and key.
func (db *Database) stage(c *txn.Commit) {
	isStaged := func(w keys.Write) bool { return w.Key.Table() >= keys.FirstUserTable }
	piece := slices.DeleteFunc(slices.Clone(c.Writes), func(w keys.Write) bool { return !isStaged(w) })
	slices.SortFunc(piece, func(a, b keys.Write) int {
		return cmp.Or(cmp.Compare(a.Key.Table(), b.Key.Table()), bytes.Compare(a.Key, b.Key))
	})
	var tables []keys.Table
	for _, w := range piece {
		tables = append(tables, w.Key.Table())
	}
	c.Writes = slices.DeleteFunc(c.Writes, isStaged)
	c.Staged = txn.NewStaged(slices.Compact(tables), func(visit func([]keys.Write) error) error {
		db.piecesRead.Add(1)
		return visit(piece)
	})
	c.Staged.MostWrites = len(piece)
}

func (t *tx) Version(key keys.Key) (at clock.Timestamp, _ error) {
	t.db.mu.RLock()
	defer t.db.mu.RUnlock()
	if _, r, ok := t.db.rows.Get(order(key)); ok && r.valueAt(t.start) != nil {
		for _, v := range r.versions {
			if v.at <= t.start {
				at = v.at
			}
		}
	}
	return at, nil
}

func (t *tx) Outcomes(names ...string) (txn.Committed, error) {
	t.db.naming.Lock()
	defer t.db.naming.Unlock()
	committed := txn.Committed{}
	for _, name := range names {
		if answer, err := t.ask(name); err != nil {
			return nil, err
		} else if answer.Committed != 0 {
			committed[name] = answer.Committed
		}
	}
	wrote := false
	for i := 0; i < len(names) && len(committed) == 0; i++ {
		answer, err := t.ask(names[i])
		if err != nil {
			return nil, err
		}
		if text := txn.NameText(names[i]); answer.Open {
			t.db.names[text], wrote = append(t.db.names[text], txn.Fate{Owners: answer.Owners}), true
		}
	}
	if wrote {
		t.db.roundTrips.Add(1)
	}
	return committed, nil
}

// HasWrites implements txn.Tx.
func (t *tx) HasWrites() bool { return t.writes > 0 }

// IsBlank implements txn.Provisional.
func (t *tx) IsBlank() bool {
	for key := range t.keys {
		if keys.Key(key).Table() >= keys.FirstUserTable {
			return false
		}
	}
	return t.writes == 0 && len(t.spans) == 0
}

// EachRowTakenAsFree implements txn.Provisional. No row is ever locked here.
func (t *tx) EachRowTakenAsFree(func(keys.Key, txn.ReadMode)) bool { return true }

// NeedLocks implements txn.Tx.
func (t *tx) NeedLocks() error { return nil }

// Surveyor implements txn.Tx. Without one, a survey's reads are checked like any others.
func (t *tx) Surveyor() txn.Surveyor { return nil }
