package session

import (
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/sequence"
	"tidewater/internal/txn"
)

// An attempt at a one-message transaction holds back what no rollback undoes: its signals, and its calls of setval. Both wait for its
// verdict, unless the attempt is about to keep others waiting for them. This file carries them out then.
//
// A setval can go ahead of the verdict only if it is sure: the attempt has come to it without looking at anything that can change, so every
// run makes that very call. Later runs find it made. One that does not come to it may not count.

// acts is what the present attempt holds back.
type acts struct {
	// signalsPassed counts its calls of each signal, of which some may have been sent.
	signalsPassed map[signal]int
	// sure has its sure calls of setval, of series with which it has done nothing else.
	sure []heldSet
	// sureIn is the schema that they were planned for. It is nil once they have been tried in vain, after which they would be late.
	sureIn *engine.Schema
}

// act carries out what is held back. To compute keeps nobody waiting for a signal.
func (s *Session) act(before txn.Delay) {
	s.commitSureSets()
	if before == txn.Waiting && len(s.draws.signalsPassed) > 0 {
		_ = fail.Try(s.draws.sendSignals) // It can fail only if the request has been cancelled, which its next wait will tell.
	}
}

// holdIfSure reports whether it has kept a setval out of the attempt's counters, so that it can be committed ahead of them.
func (r *runner) holdIfSure(def *catalog.Sequence, source sequence.Source, call setCall) bool {
	s, d := r.session, r.draws()
	attempt, ok := r.tx.(txn.Provisional)
	switch {
	case !ok || !r.startsOver:
		return false
	case s.name != "": // Another copy of the transaction may commit in its place.
		return false
	case len(d.sets) > 0: // Later runs must find the calls in their order, and each time ahead takes two round trips.
		return false
	case len(d.counters) > 0 || len(d.runs) > 0 || d.last != 0 || d.lookedAt != nil || s.cluster != nil || !attempt.IsBlank():
		return false
	}
	if len(d.sure) == 0 {
		d.sureIn = r.x.Schema()
	}
	d.sure = append(d.sure, heldSet{setCall: call, within: source.Range, seen: sequence.Sight(def.OID, r.tx)})
	s.txn.BeforeDelay(s.act)
	return true
}

// countIfHeld comes before the attempt does more with a series. A sure setval of that becomes a part of its commit, like any other.
func (d *draws) countIfHeld(series sequence.Series, tx txn.Tx) error {
	i := slices.IndexFunc(d.sure, func(set heldSet) bool { return set.series == series })
	if i < 0 {
		return nil
	}
	set := d.sure[i]
	d.sure = slices.Delete(d.sure, i, i+1)
	return d.setCounter(sequence.Source{Series: series, Range: set.within}, tx, set.to)
}

// countSureSets ends an attempt. They stay held, since its commit may wait for a lock. If they go ahead then, that commit conflicts with them.
func (d *draws) countSureSets(tx txn.Tx) (err error) {
	for i := 0; i < len(d.sure) && err == nil; i++ {
		err = d.setCounter(sequence.Source{Series: d.sure[i].series, Range: d.sure[i].within}, tx, d.sure[i].to)
	}
	return err
}

// commitSureSets leaves them to the attempt's commit if it fails.
func (s *Session) commitSureSets() {
	d := &s.draws
	plannedFor := d.sureIn
	if d.sureIn = nil; len(d.sure) == 0 || plannedFor == nil {
		return
	}
	s.task.Pause()
	isCurrent := false // The attempt's snapshot need not be fresh, and its names and privileges have yet to be checked.
	_, err := sequence.ReadFresh(s.ctx, s.db, 0, func(fresh txn.Tx) error {
		now, err := s.engine.sql.SchemaOf(fresh)
		isCurrent = err == nil && now.SameVersion(plannedFor)
		return err
	})
	if err != nil || !isCurrent {
		return
	}
	switch err := s.commitSets(s.ctx, d.sure, nil, nil); {
	case isInDoubt(err):
		d.doubt = err
	case err == nil:
		d.reached.sets = slices.DeleteFunc(d.reached.sets, func(r reachedSet) bool {
			return slices.ContainsFunc(d.sure, func(made heldSet) bool { return made.series == r.series })
		})
		d.sure, d.earlySets = nil, len(d.sets)
	}
}

// passEarlySet reports whether a discarded run has made a setval already. To make it again would repeat what has been drawn since.
func (d *draws) passEarlySet(call setCall) bool {
	if c := d.counterOf(call.series); c != nil && c.isSet || d.heldSetOf(call.series) != nil {
		return false // This run has another, which it must override.
	}
	if d.setsPassed >= d.earlySets || d.sets[d.setsPassed].series != call.series || d.sets[d.setsPassed].to != call.to {
		return false
	}
	d.setsPassed++
	return true
}

// errSetStands is for an attempt that cannot take the place of an earlier one, which has acted. That one counts, and has failed to commit.
var errSetStands = pgerr.New(pgerr.SerializationFailure, "could not serialize access: the transaction's setval has taken effect, and what that was computed from has changed since")

// forgetEarlySets follows the last run of a message.
func (d *draws) forgetEarlySets() { d.earlySets, d.setsPassed = 0, len(d.sets) }

// endSets follows the statements of an attempt, which have ended with some error or none. Its own error ends the attempt.
func (r *runner) endSets(ended error) error {
	switch d := r.draws(); {
	case d.doubt != nil:
		return d.doubt
	case ended != nil && r.fromTx(ended):
		return nil
	case ended == nil && d.setsPassed < d.earlySets:
		return errSetStands
	default:
		r.noteLastRows()
		return d.countSureSets(r.tx)
	}
}
