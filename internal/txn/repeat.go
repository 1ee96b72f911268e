package txn

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tidewater/internal/adjudicator"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/store"
)

// PlainSQL is what repeats a commit for a spot check.
type PlainSQL interface {
	// Repeat is a Rerun with no shortcut. It fails if anything but the program and the rows has gone into its outcome.
	Repeat(tx Tx, program, buf []byte) (answer []byte, commit bool, err error)
	// Drew reports whether the last Repeat has had values of a sequence.
	Drew() bool
	// Follows reports whether an answer follows from a program and its rows, and tells nothing of the node that gave it.
	Follows(answer []byte) bool
	// WithShortcuts returns another, which runs SQL as the one that made the commit did.
	WithShortcuts() PlainSQL
}

// verdict is that of a spot check.
type verdict uint8

const (
	// unsure says that the transaction cannot be repeated, or that the stores no longer have its snapshot.
	unsure verdict = iota
	agrees
	otherAnswer
	otherRow
	// otherFate says that the commit wrote no row, and should have.
	otherFate
)

func (v verdict) String() string {
	return [...]string{otherAnswer: "its answer", otherRow: "a row", otherFate: "whether it wrote"}[v]
}

type finding struct {
	verdict verdict
	// key is that of otherRow.
	key keys.Key
}

func (f finding) differs() bool { return f.verdict != unsure && f.verdict != agrees }

func isUsersRow(w keys.Write) bool { return w.Key.Table() >= keys.FirstUserTable }

func keyText(key keys.Key) string { return fmt.Sprintf("%.64x", []byte(key)) }

// repeater runs commits again. It is the adjudicator.Source of those runs, which can therefore neither lock nor write anything.
// It believes only the stores: not the gateway's cache, and nothing that an adjudicator remembers.
type repeater struct {
	session *session
	plain   PlainSQL
	run     adjudicator.Runner

	// doubtful says that the run has met something that may rightly have been otherwise for the commit.
	doubtful bool
	// scans says that it has read a span.
	scans bool
	// read has the users' rows that it has got by their keys.
	read []recent.Row
	// outcome is a hash of the last run's answer and writes.
	outcome uint64
}

func newRepeater(s *session, plain PlainSQL) *repeater {
	r := &repeater{session: s, plain: plain}
	r.run = NewRunner(func(tx Tx, program, buf []byte) ([]byte, bool, error) {
		answer, commit, err := plain.Repeat(tx, program, buf)
		// Others' locks decide what is skipped, and a handler may have caught a timeout.
		a := tx.(*attempt)
		r.doubtful = r.doubtful || a.drew() || a.triesLocks || a.savepoints > 0 || a.needsGateway
		return answer, commit, err
	})
	return r
}

// programOfCall puts a call's parts together, as a Routine would.
func programOfCall(template, arguments []byte) []byte {
	header := wire.Decoder(template[clientBytes:])
	wire.Int(&header, new(wire.Format))
	sql := header.Buffer()
	nameSize, n := binary.Uvarint(arguments)
	n += int(nameSize)
	program := slices.Concat(template[:len(template)-len(sql)], arguments[:n], sql, arguments[n:])
	program[0] &^= onlyReads // A Runner refuses a read, and this one's answer goes into no log.
	return program
}

func (r *repeater) judge(ctx context.Context, s *spot) finding {
	if s.ranThere && !r.plain.Follows(s.answer) {
		return finding{}
	}
	r.session.SetContext(ctx)
	r.session.readAt(s.snapshot)
	defer r.session.pin.Store(0)
	result := r.repeat(s.program)
	r.outcome = hashOf(&result)
	switch {
	case r.doubtful || result.Ending != adjudicator.Finished || !r.plain.Follows(result.Answer):
		return finding{}
	case r.scans && !s.ranThere:
		return finding{} // A gateway plans its scans by statistics, and so may meet rows in another order.
	case r.plain.Drew() && !s.ranThere:
		return finding{} // A gateway has other sources of such values than the counter and the program.
	case s.ranThere && !bytes.Equal(result.Answer, s.answer):
		return finding{verdict: otherAnswer}
	case !s.wrote && slices.ContainsFunc(result.Writes, isUsersRow):
		return finding{verdict: otherFate}
	case !s.wrote:
		return finding{verdict: agrees}
	}
	return r.compareRows(s.at, result.Writes)
}

func hashOf(result *adjudicator.Result) uint64 {
	hash := xxhash.Sum64(result.Answer)
	for _, w := range result.Writes {
		hash = 31*(31*hash+w.Key.Hash()) + xxhash.Sum64(w.Value)
	}
	return hash
}

// confirm is judge, but a difference stands only if the transaction has one outcome on the same rows each time.
func (r *repeater) confirm(ctx context.Context, s *spot) finding {
	const confirmations = 3
	f := r.judge(ctx, s)
	for i, first := 0, r.outcome; i < confirmations && f.differs(); i++ {
		if again := r.judge(ctx, s); again.verdict != unsure && r.outcome != first {
			return finding{}
		}
	}
	return f
}

func (r *repeater) repeat(program []byte) (result adjudicator.Result) {
	const maxPreparations = 16
	for range maxPreparations {
		r.doubtful, r.scans, r.read = false, false, nil
		if result = r.run(r, program, adjudicator.Allowance{Work: adjudicator.MaxWork}); result.Ending != adjudicator.Unprepared {
			break
		}
		result.Prepare()
	}
	return result
}

// compareRows wants the stores to have the run's writes at the commit's timestamp, and the rows that it only read to be as they were.
// A gateway is not sent the writes of its commits, and this way checks the stores too.
func (r *repeater) compareRows(at clock.Timestamp, writes []keys.Write) finding {
	var want []recent.Row
	written := map[string]bool{}
	for _, w := range writes {
		if written[string(w.Key)] = true; isUsersRow(w) {
			want = append(want, recent.Row{Key: w.Key, Value: w.Value})
		}
	}
	want = append(want, slices.DeleteFunc(r.read, func(row recent.Row) bool { return written[string(row.Key)] })...)
	got := slices.Clone(want)
	r.session.at = at
	if r.fetch(got); r.doubtful {
		return finding{}
	}
	for i, row := range want {
		if (row.Value == nil) != (got[i].Value == nil) || !bytes.Equal(row.Value, got[i].Value) {
			return finding{otherRow, bytes.Clone(row.Key)}
		}
	}
	return finding{verdict: agrees}
}

// fetch gives rows their values as of the session's snapshot.
func (r *repeater) fetch(rows []recent.Row) {
	s, call := r.session, new(readCall)
	for i := range rows {
		found, refusal := s.g.store.Get(rows[i].Key, s.at)
		if rows[i].Value = found.Value; refusal != store.Answered {
			call.Rows, call.places = append(call.Rows, recent.Row{Key: bytes.Clone(rows[i].Key)}), append(call.places, i)
		}
	}
	if r.doubtful = r.doubtful || len(call.Rows) > 0 && s.read(call) != nil; r.doubtful {
		return
	}
	for j, i := range call.places {
		rows[i].Value = call.Rows[j].Value
	}
}

// Get implements adjudicator.Source.
func (r *repeater) Get(key keys.Key) []byte {
	row := []recent.Row{{Key: bytes.Clone(key)}}
	if r.fetch(row); key.Table() >= keys.FirstUserTable {
		r.read = append(r.read, row[0])
	}
	return row[0].Value
}

func (r *repeater) Find(key keys.Key, _ uint64) []byte { return r.Get(key) }

// Peek implements adjudicator.Source. The commit may rightly have seen an index that is being built, or a sequence, as it was earlier.
func (r *repeater) Peek(key keys.Key) []byte {
	r.doubtful = r.doubtful || key.Table() >= keys.FirstUserTable || key.Table().Counts()
	return r.Get(key)
}

// Scan implements adjudicator.Source.
func (r *repeater) Scan(q *store.Scan, filter []byte) store.Page {
	// A scan of all buckets would cost the stores as much as hundreds of commits.
	if r.scans, r.doubtful = true, r.doubtful || !q.Span.Narrow; r.doubtful {
		return store.Page{}
	}
	page, err := r.session.scan(q, filter)
	r.doubtful = err != nil
	return page
}

// Missed implements adjudicator.Source.
func (r *repeater) Missed() bool { return r.doubtful }

// Taken implements adjudicator.Source.
func (r *repeater) Taken(lock.Lock) bool {
	r.doubtful = true
	return false
}

// Clock implements adjudicator.Source.
func (r *repeater) Clock(began int64) int64 {
	r.doubtful = true
	return began
}

// Rely implements adjudicator.Source.
func (*repeater) Rely(keys.Definition) {}
