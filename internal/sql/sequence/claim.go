package sequence

import (
	"context"
	"errors"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// Claim changes a counter in a transaction of its own, which commits whatever becomes of the one that wanted it.
// The steps are taken in the order of the fields.
type Claim struct {
	Source
	// Unused is given back, if nobody has taken values beyond it.
	Unused Tail
	// Sets says that the counter is moved to SetTo. Only nodes of release 0.1.0 ask for that: see Set.
	Sets  bool
	SetTo Position
	// Need is how many values are taken as far as the range has them. Of Want, only a small part of what is left is taken.
	Need, Want int64
}

// Fields implements wire.Value.
func (q *Claim) Fields(c *wire.Codec) {
	q.Source.Fields(c)
	q.Unused.Fields(c)
	wire.Bool(c, &q.Sets)
	q.SetTo.Fields(c)
	wire.Int(c, &q.Need)
	wire.Int(c, &q.Want)
}

// claims are made in one transaction. No two are of the same series.
type claims []Claim

func (l *claims) Fields(c *wire.Codec) { wire.Slice(c, (*[]Claim)(l)) }

type blocks []Block

func (l *blocks) Fields(c *wire.Codec) { wire.Slice(c, (*[]Block)(l)) }

// ProgramMark is the first byte of the program of claims, and of no other.
const ProgramMark = 0xff

// Rerun is the txn.Rerun of claims. With it those that are made at one moment need not take turns.
func Rerun(tx txn.Tx, program, buf []byte) (answer []byte, commit bool, err error) {
	var list claims
	if err := wire.Decode(program[1:], &list); err != nil {
		return nil, false, err
	}
	taken := make(blocks, len(list))
	for i := range list {
		if taken[i], err = list[i].apply(tx); err != nil {
			return nil, false, err
		}
	}
	return wire.Append(buf, &taken), true, nil
}

// apply returns an empty block if the range is exhausted.
func (q *Claim) apply(tx txn.Tx) (taken Block, err error) {
	c := newCounter(q.Series, tx, txn.Plain)
	if err = c.GiveBack(q.Range, q.Unused); err == nil && q.Sets {
		err = c.Set(q.Range, q.SetTo)
	}
	if err == nil && max(q.Need, q.Want) > 0 {
		taken, err = c.take(q.Range, func(first int64) int64 { return max(q.Need, min(q.Want, q.largestBlock(first))) })
	}
	if err != nil && !errors.Is(err, ErrExhausted) {
		return Block{}, err
	}
	taken.Generation = c.generation.value
	return taken, c.Flush(tx.Write)
}

// Commit makes some claims, and returns a block for each. No transaction that committed up to asOf has a value beyond
// the start of a block, and a snapshot at asOf has every commit from before the call.
func Commit(ctx context.Context, db txn.Database, opts txn.Options, list ...Claim) (taken []Block, asOf clock.Timestamp, err error) {
	session := db.NewSession()
	defer session.Close()
	program := wire.Append([]byte{ProgramMark}, (*claims)(&list))
	answer, err := session.Run(ctx, opts, program, func(tx txn.Tx) ([]byte, bool, error) { return Rerun(tx, program, nil) })
	if err == nil {
		err = wire.Decode(answer, (*blocks)(&taken))
	}
	return taken, session.Last().Start, asGap(err)
}

// asGap is for the error of a commit that at worst leaves a gap. The client's own transaction has not been submitted, and so is not in doubt.
func asGap(err error) error {
	if err != nil && pgerr.From(err).Code == pgerr.CompletionUnknown {
		return pgerr.New(pgerr.CannotServe, "%s", pgerr.From(err).Detail)
	}
	return err
}

// Await is Commit for a client's statement, which it lets be cancelled, or run out of time, while the claims go on. They then leave a gap.
func Await(ctx context.Context, db txn.Database, opts txn.Options, list ...Claim) ([]Block, clock.Timestamp, error) {
	var taken []Block
	var asOf clock.Timestamp
	pending := &pendingClaim{done: make(chan struct{})}
	db.Env().Go(func() {
		defer close(pending.done)
		taken, asOf, pending.err = Commit(context.Background(), db, opts, list...)
	})
	if err := pending.wait(ctx, db); err != nil {
		return nil, 0, err
	}
	return taken, asOf, nil
}

// Move is a setval.
type Move struct {
	Range Range
	Series
	To Position
}

// Set makes some moves, of different series, in a transaction of their own, unless allowed fails in that. It returns the new
// generations. After any error but 40003 nothing has moved, or will. No adjudicator may run the transaction again, so
// one that is in doubt cannot commit once anybody has drawn from one of the series, or set it.
func Set(ctx context.Context, db txn.Database, moves []Move, allowed func(txn.Tx) error) ([]Generation, error) {
	session := db.NewSession()
	defer session.Close()
	generations := make([]Generation, len(moves))
	_, err := session.Run(ctx, txn.Options{Upkeep: true}, nil, func(tx txn.Tx) ([]byte, bool, error) {
		err := allowed(tx)
		for i := 0; i < len(moves) && err == nil; i++ {
			c := newCounter(moves[i].Series, tx, txn.Plain)
			if err = c.Set(moves[i].Range, moves[i].To); err == nil {
				generations[i], err = c.generation.value, c.Flush(tx.Write)
			}
		}
		return nil, err == nil, err
	})
	return generations, err
}

// ReadFresh reads a fresh snapshot, apart from the caller's transaction. since is as in txn.Options, and at can serve as the next one.
func ReadFresh(ctx context.Context, db txn.Database, since clock.Timestamp, read func(txn.Tx) error) (at clock.Timestamp, err error) {
	session := db.NewSession()
	defer session.Close()
	tx, err := session.Begin(ctx, txn.Options{ReadOnly: true, Since: since, Upkeep: true})
	if err != nil {
		return 0, err
	}
	defer tx.Rollback()
	return tx.Snapshot(), read(tx)
}

// Latest is Source.StateAt a later snapshot than that of a sighting, and returns the series and the generation in a Source. If the
// sequence has been restarted since, the answer is of the series that has come further: the caller's rows are numbered from the old one.
func (s Source) Latest(seen Sighting, later txn.Tx) (taken Progress, of Source, err error) {
	if taken, s.Generation, err = s.StateAt(later); err != nil {
		return taken, s, err
	}
	started, err := later.Version(seen.key)
	if err != nil || started <= seen.At {
		return taken, s, err
	}
	next := s
	if next.Series, err = seen.Current(later); err != nil {
		return taken, s, err
	}
	nextTaken, generation, err := next.StateAt(later)
	if next.Generation = generation; s.GoesBack(taken.Position, nextTaken.Position) {
		return taken, s, err
	}
	return nextTaken, next, err
}
