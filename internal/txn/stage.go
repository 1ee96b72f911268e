package txn

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/staged"
)

// Nothing in the order is large [R14]. A transaction that has overflowed first commits its writes as pieces, in requests like
// any others, and then a small request that links them. Until that one commits, the transaction has done nothing. So if a piece's
// fate is unknown there is no doubt, and if the epoch ends the session begins a new stage.

// errEpochEnded ends a stage that can no longer be linked.
var errEpochEnded = errors.New("the epoch of the stage has ended")

// stage is one sending of a transaction's pieces.
type stage struct {
	*session
	link staged.Link
	// since is the snapshot above which nobody else may have written the keys.
	since, drewAt clock.Timestamp
	announced     adjudicator.Announcement
	// sent are the requests whose fates have yet to be looked at, oldest first.
	sent []*submitCall
	// piece is being filled. pieces are to go in the next request, and have size bytes.
	piece  staged.Builder
	pieces []adjudicator.Access
	size   int
}

// staging is what a submission knows of its stage.
type staging struct {
	// link is nil until a piece has been sent.
	link *staged.Link
	// stagesSince, if not 0, is as in a stage. It says that the request has writes that are to be staged.
	stagesSince clock.Timestamp
}

// stageFailed reports whether the request was aborted with writes that were to be staged.
func (call *submitCall) stageFailed() bool { return call.stagesSince != 0 && call.Aborted }

// staysWhole reports whether a row's write goes in the transaction's own request, although others are staged.
func staysWhole(a *adjudicator.Access) bool {
	return a.Op == 0 || a.Key.Table() < keys.FirstUserTable || a.Delta != nil
}

// setAsideForStage moves a large request's writes to the log, where the rest of them are.
func (s *session) setAsideForStage(call *submitCall) error {
	if s.log == nil {
		return nil
	}
	if err := s.recallUndone(call); err != nil {
		return err
	}
	for i := range call.Accesses {
		if a := &call.Accesses[i]; !staysWhole(a) {
			if err := s.addToLog(keys.Write{Op: a.Op, Key: a.Key, Value: a.New, Changed: a.Changed}); err != nil {
				return err
			}
		}
	}
	if len(s.tables) > 0 {
		call.Accesses = slices.DeleteFunc(call.Accesses, func(a adjudicator.Access) bool { return !staysWhole(&a) })
		s.stagedSince = cmp.Or(s.stagedSince, call.Checked)
		call.stagesSince = s.stagedSince
	}
	return nil
}

// stageIfDue sees to it that a request which needs a stage links a whole one of the present epoch, or else is aborted.
func (s *session) stageIfDue(call *submitCall) error {
	for call.stagesSince != 0 && !call.Aborted {
		epoch := s.g.board.View.Load().Epoch
		if call.link != nil && call.link.ID.Epoch() == epoch.Number {
			return nil
		}
		err := errChanged // Several adjudicators take no pieces, so the transaction must start over.
		if len(epoch.Logs) == 1 {
			err = s.sendStage(call, epoch.Number)
		}
		call.Accesses = slices.DeleteFunc(call.Accesses, func(a adjudicator.Access) bool { return a.Key.Table() == keys.EndingTable })
		switch {
		case err == errChanged:
			call.Aborted = true
		case err == errEpochEnded:
			call.link = nil
		case err != nil:
			return err
		case call.link.Pieces == 0:
			call.staging = staging{}
		default:
			w := call.link.Write()
			call.Accesses = append(call.Accesses, adjudicator.Access{Key: w.Key, Op: w.Op, New: w.Value})
		}
	}
	return nil
}

func (s *session) sendStage(call *submitCall, epoch cluster.EpochNumber) error {
	unique := uint64(s.g.board.Self.Boot) + s.g.lastStage.Add(1)
	st := &stage{session: s, link: staged.Link{ID: staged.NewID(epoch, s.g.frontier(), unique)}, since: call.stagesSince, drewAt: call.DrewAt, announced: call.announced}
	if call.link = &st.link; s.locks.asked {
		s.g.env.Post(actor.Gateway, &adjudicator.Extension{Ticket: s.id, Lease: longestLease})
	}
	// Its client has asked to commit in time. But a retry's reservation must last while the pieces travel.
	defer func(began time.Duration) {
		took := s.g.env.Now() - began
		s.began, s.took, call.sentAt = s.began+took, s.took+took, began+took
	}(s.g.env.Now())
	for _, table := range journalFirst(s.overflowedTables(), call.Accesses) {
		if err := s.eachOverflowed(table, st.add); err != nil {
			return err
		}
	}
	slices.SortFunc(st.link.Tables, func(a, b staged.Table) int { return cmp.Compare(a.ID, b.ID) })
	st.endPiece()
	if err := st.sendPieces(); err != nil {
		return err
	}
	return st.settle(0)
}

// journalFirst reorders the tables of a request that has a journal. Subscribers need nothing else, and so read no further.
func journalFirst(tables []keys.Table, accesses []adjudicator.Access) []keys.Table {
	hasJournal := slices.ContainsFunc(accesses, func(a adjudicator.Access) bool { return a.Key.IsJournalNote() })
	if i := slices.Index(tables, keys.OldRowTable); i > 0 && hasJournal {
		copy(tables[1:], tables[:i])
		tables[0] = keys.OldRowTable
	}
	return tables
}

func (st *stage) add(w keys.Write, undone bool) error {
	if undone && !st.stagesUndone(w.Key) {
		return nil
	}
	sizes := &st.g.Sizes
	large := len(w.Value) > sizes.FragmentBytes
	if large || st.piece.Len() >= sizes.PieceBytes || !st.piece.Takes(w.Key) {
		st.endPiece()
	}
	st.noteTable(&w)
	if !large {
		st.piece.Add(w)
		return st.sendIfFull()
	}
	first := st.link.Pieces
	for fragment := range slices.Chunk(w.Value, sizes.FragmentBytes) {
		st.addRow(st.link.ID.FragmentKey(w.Key.Bucket(), st.link.Pieces), fragment)
		if err := st.sendIfFull(); err != nil {
			return err
		}
	}
	st.piece.AddFragmented(w, first, st.link.Pieces)
	st.endPiece()
	return nil
}

// noteTable lists a write's table in the link. One whose writes have all been taken back is left out.
func (st *stage) noteTable(w *keys.Write) {
	if w.Op == 0 {
		return
	}
	if n := len(st.link.Tables); n == 0 || st.link.Tables[n-1].ID != w.Key.Table() {
		st.link.Tables = append(st.link.Tables, staged.Table{ID: w.Key.Table(), Changed: keys.NoColumns})
	}
	if table := &st.link.Tables[len(st.link.Tables)-1]; w.Op != keys.Insert {
		table.Changed = table.Changed.Union(w.Changed)
	}
}

func (st *stage) endPiece() {
	if st.piece.Len() > 0 {
		st.addRow(st.piece.Finish(st.link.ID))
	}
}

func (st *stage) addRow(key keys.Key, value []byte) {
	st.pieces, st.size = append(st.pieces, adjudicator.Access{Key: key, Op: keys.Insert, New: value}), st.size+len(key)+len(value)
	st.link.Pieces++
}

func (st *stage) sendIfFull() error {
	if st.size < st.g.Sizes.RequestBytes {
		return nil
	}
	return st.sendPieces()
}

func (st *stage) sendPieces() error {
	if len(st.pieces) == 0 {
		return nil
	}
	pieces, size := st.pieces, st.size
	st.pieces, st.size = nil, 0
	if err := st.send(pieces, size); err != nil {
		return err
	}
	return st.settle(st.g.Sizes.RequestsAhead)
}

// send submits some pieces. If the adjudicator may no longer remember their keys' writes since the snapshot, the stores are asked first [R4].
func (st *stage) send(pieces []adjudicator.Access, size int) error {
	checked := max(st.g.frontier(), st.since)
	var doubtful []keys.Write
	for i := 0; i < len(pieces) && !st.overwrites; i++ {
		if table := staged.TableOf(pieces[i].Key); !staged.IsFragment(pieces[i].Key) && st.g.written.Last(table) > st.since {
			doubtful, _ = staged.Piece(pieces[i].New).AppendAll(doubtful)
		}
	}
	if err := st.checkUnwritten(doubtful, checked); err != nil {
		return err
	}
	call := &submitCall{record: record{parker: st.g.newParker(), size: size, maxLag: st.opts.MaxLag}, Request: adjudicator.Request{
		Ticket: st.id, Age: st.place.age, Checked: checked, DrewAt: st.drewAt, Accesses: pieces, Announced: st.announced,
	}}
	st.sent = append(st.sent, call)
	st.g.env.Post(actor.Gateway, &pieceCall{call, st.link.ID, st.deadline() - st.g.env.Now(), st.g.env.Now()})
	return nil
}

func (st *stage) checkUnwritten(writes []keys.Write, at clock.Timestamp) error {
	if len(writes) == 0 {
		return nil
	}
	rows := make([]recent.Row, len(writes))
	for i := range rows {
		rows[i].Key = writes[i].Key
	}
	err := st.fillAsOf(at, rows)
	if err == errVersionLost || err == nil && slices.ContainsFunc(rows, func(r recent.Row) bool { return r.Version > st.since }) {
		return errChanged
	}
	return err
}

// settle waits until at most so many requests are left.
func (st *stage) settle(left int) error {
	for len(st.sent) > left {
		call, began := st.sent[0], st.g.env.Now()
		st.sent[0], st.sent = nil, st.sent[1:]
		if !call.parker.Park(st.ctx) || st.ctx.Err() != nil {
			return cancelled(st.ctx)
		}
		if call.commit != nil {
			continue // However long it took, it was progress.
		}
		st.waited += st.g.env.Now() - began
		switch ruling := call.verdict.Ruling; {
		case call.err != nil, st.waited > waitTimeout:
			return st.g.unavailable("commit")
		case st.g.board.View.Load().Epoch.Number != st.link.ID.Epoch():
			return errEpochEnded
		case ruling == adjudicator.Busy && st.announced.Frees && st.waited < deletionWait:
			if err := st.sleepForRoom(sweepEvery); err != nil { // Other commits give their room back.
				return err
			}
		case ruling == adjudicator.Busy:
			return pgerr.New(pgerr.Overloaded, "the cluster has its limit of large commits under way, or its disks lack the room for this one, which is three times its size; "+
				"try again after a pause, write or delete fewer rows at a time, drop tables or add disk space")
		case ruling != adjudicator.TooOld:
			return errChanged
		}
		if err := st.await(call.verdict.Floor, false, true); err != nil {
			return err
		}
		if err := st.send(call.Accesses, call.size); err != nil {
			return err
		}
	}
	return nil
}

// sizeOf returns about how large a request is.
func (s *session) sizeOf(call *submitCall) int {
	if call.stagesSince == 0 {
		return s.requestBytes() + len(call.arguments)
	}
	size := s.spanBytes + s.deltaBytes
	for i := range call.Accesses {
		size += len(call.Accesses[i].Key) + len(call.Accesses[i].New)
	}
	return size
}
