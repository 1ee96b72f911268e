package sim

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// lockSpy is the model's database. It notes the rows that SQL locks, also inside functions.
type lockSpy struct {
	txn.Database
	locked []lockedRow
	// unseen are the keys that an Unchecked read does not find.
	unseen map[string]bool
	// inPieces says that the cluster has made the commit so, and the model must then write the same journal.
	inPieces bool
}

type lockedRow struct {
	key  string
	mode txn.ReadMode
}

func (r lockedRow) forbids(w keys.Write) bool {
	return string(w.Key) == r.key && (r.mode != txn.ForKeyShare || w.Op == keys.Delete)
}

func (s *lockSpy) NewSession() txn.Session { return spiedSession{s.Database.NewSession(), s} }

func (s *lockSpy) note(key keys.Key, value []byte, mode txn.ReadMode) {
	if mode.Locks() && value != nil {
		s.locked = append(s.locked, lockedRow{string(key), mode})
	}
}

type spiedSession struct {
	txn.Session
	spy *lockSpy
}

func (s spiedSession) Begin(ctx context.Context, opts txn.Options) (txn.Open, error) {
	open, err := s.Session.Begin(ctx, opts)
	return &spiedOpen{open, spiedTx{open, s.spy}}, err
}

func (s spiedSession) Run(ctx context.Context, opts txn.Options, program []byte, attempt txn.Attempt) ([]byte, error) {
	return s.Session.Run(ctx, opts, program, func(tx txn.Tx) ([]byte, bool, error) { return attempt(spiedTx{tx, s.spy}) })
}

type spiedTx struct {
	txn.Tx
	spy *lockSpy
}

func (t spiedTx) GetColumns(key keys.Key, mode txn.ReadMode, use *txn.Use, asOf txn.Command) ([]byte, error) {
	if mode == txn.Unchecked && t.spy.unseen[string(key)] {
		delete(t.spy.unseen, string(key)) // If it is read again, the transaction has written it.
		return nil, nil
	}
	value, err := t.Tx.GetColumns(key, mode, use, asOf)
	t.spy.note(key, value, mode)
	return value, err
}

func (t spiedTx) Get(key keys.Key, mode txn.ReadMode) ([]byte, error) {
	return t.GetColumns(key, mode, nil, txn.Present)
}

func (t spiedTx) Scan(span keys.Span, opts txn.ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	return t.Tx.Scan(span, opts, func(key keys.Key, value []byte) (bool, error) {
		t.spy.note(key, value, opts.Mode)
		return visit(key, value)
	})
}

func (t spiedTx) KeepsOrder() bool { return !t.spy.inPieces }

type spiedOpen struct {
	txn.Open
	reads spiedTx
}

func (o *spiedOpen) KeepsOrder() bool { return o.reads.KeepsOrder() }

func (o *spiedOpen) Get(key keys.Key, mode txn.ReadMode) ([]byte, error) {
	return o.reads.Get(key, mode)
}

func (o *spiedOpen) GetColumns(key keys.Key, mode txn.ReadMode, use *txn.Use, asOf txn.Command) ([]byte, error) {
	return o.reads.GetColumns(key, mode, use, asOf)
}

func (o *spiedOpen) Scan(span keys.Span, opts txn.ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	return o.reads.Scan(span, opts, visit)
}

// grant is a lock as its client knows it, in true time. It was granted between asked and answered, and is held
// until the client sends something that may release it. That of a last message is held for no time that anyone can tell.
type grant struct {
	lockedRow
	op                     *operation
	asked, answered, until time.Duration
	epoch                  cluster.EpochNumber
}

// noteGrants takes the rows that the model has just locked, as those of an exchange.
func (s *sqlJudge) noteGrants(op *operation, exchanges []exchange) {
	e, rows := exchanges[0], s.spy.locked
	if s.spy.locked = nil; e.mayRelease() && op.interactive || failure(e.results) != nil {
		return
	}
	until := e.answered
	for _, later := range exchanges[1:] {
		if until = later.asked; later.mayRelease() {
			break
		}
	}
	for _, row := range rows {
		if s.get(keys.Key(row.key), op.Start).value != nil { // It is not the transaction's own.
			s.grants = append(s.grants, grant{row, op, e.asked, e.answered, until, e.epoch})
		}
	}
}

func (e *exchange) mayRelease() bool {
	return e.results == nil || slices.ContainsFunc(e.results, func(r result) bool { return r.err != nil || r.tag == "COMMIT" || r.tag == "ROLLBACK" })
}

// checkLocks: while a row is locked, nobody else writes it, or locks it in a mode that conflicts. A fault may
// release a lock, so this is for calm runs.
func (s *sqlJudge) checkLocks() {
	for _, held := range s.grants {
		if held.until == held.answered {
			continue
		}
		s.reach("a lock was judged")
		for i := range s.order {
			c := &s.order[i]
			if held.answered < c.at && c.at < held.until && c.epoch == held.epoch &&
				slices.ContainsFunc(c.Writes, held.forbids) {
				s.fail("locks", "the commit at %s wrote %x, which was locked from %v to %v by %v", stamp(c.Timestamp), held.key, held.answered, held.until, held.op)
			}
		}
		for _, other := range s.grants {
			conflicts := other.op != held.op && other.key == held.key && excludes(other.mode, held.mode)
			// A lock that is kept is held when its answer comes. Any other may have been granted at any time since it was asked for.
			from := other.asked
			if other.until > other.answered {
				from = other.answered
			}
			if conflicts && held.answered < from && other.answered < held.until && other.epoch == held.epoch {
				s.fail("locks", "%x was locked from %v to %v by %v\nand meanwhile by %v", held.key, held.answered, held.until, held.op, other.op)
			}
		}
	}
}
