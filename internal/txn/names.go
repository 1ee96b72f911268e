package txn

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
)

// A transaction's name is a key that it inserts, so the ordinary check lets it commit only once.
// Outcomes inserts the same key before it says no, so that no is final.

// maxNameLen bounds a name's text.
const maxNameLen = 1024

func nameKey(name string) keys.Key { return keys.Append(nil, keys.NameTable, []byte(NameText(name))) }

// claimName makes the attempt insert its name, if it has one, with the owners that it has by the attempt's snapshot.
func (s *session) claimName() error {
	if s.opts.Name == "" {
		return nil
	}
	others, err := s.readName()
	if err != nil {
		return err
	}
	of, err := s.opts.Names().Give(&s.attempt, s.opts.Name, others, s.writtenTables)
	if err != nil {
		return s.ifFresh(err)
	}
	if text, guessed := SplitName(s.opts.Name); of != guessed {
		s.opts.Name = OwnedName(text, of)
	}
	return s.addFate(others, s.opts.Name, nameCommitted)
}

// readName returns the fates of the transaction's name, and keeps the attempt from being run again beside an adjudicator if only
// a gateway can judge that.
func (s *session) readName() (Fates, error) {
	fates, err := s.fatesOf(s.opts.Name)
	if err != nil {
		return nil, err
	}
	delegates := len(fates) == 0
	if delegates {
		delegates, err = s.opts.Names().MayDelegate(&s.attempt)
	}
	s.needsGateway = s.needsGateway || !delegates
	return fates, err
}

// nameAllowsCall looks at a call's name first if the adjudicator may be of an earlier release. Any error is left to an attempt.
func (s *session) nameAllowsCall() bool {
	if s.opts.Name == "" || s.g.board.Format() >= wire.Format12 {
		return true
	}
	if s.start(s.place.floor, false, false) != nil {
		return false
	}
	_, err := s.readName()
	return err == nil && !s.needsGateway
}

// writtenTables yields the tables and indexes that the attempt has written, perhaps several times.
func (a *attempt) writtenTables(yield func(keys.Table) bool) {
	for i := range a.rows {
		if r := &a.rows[i]; r.op != 0 && !yield(r.Key.Table()) {
			return
		}
	}
	for _, table := range a.overflowedTables() {
		if !yield(table) {
			return
		}
	}
}

// addFate adds to the fates that fatesOf has returned.
func (a *attempt) addFate(earlier Fates, name string, newest byte) (err error) {
	op, n := keys.Insert, len(earlier)
	if n > 0 {
		op = keys.Update
	}
	if n > 0 && earlier[n-1].Committed != 0 { // The row's version will no longer be that commit's.
		if earlier[n-1].Committed, err = a.Version(nameKey(name)); err != nil {
			return err
		}
	}
	_, of := SplitName(name)
	return a.Write(op, nameKey(name), earlier.appendRow(nil, newest, of))
}

// checkName fails if the transaction's name is taken. A fate is for good, so any snapshot that shows one will do.
func (s *session) checkName() error {
	if s.opts.Name == "" {
		return nil
	}
	fates, err := s.readName()
	if err != nil || len(fates) == 0 {
		return err
	}
	return s.ifFresh(s.opts.Names().Check(&s.attempt, s.opts.Name, fates))
}

// ifFresh keeps a name from being refused for a doubt that a newer catalog may have ended.
func (s *session) ifFresh(err error) error {
	if _, doubt := errors.AsType[nameInDoubt](err); doubt && s.oneMessage && !s.fresh {
		return errNeedFresh
	}
	return err
}

// requireNewName sends a rerun back to its gateway if anybody has used its name's text.
func (a *attempt) requireNewName(name string) error {
	if name == "" {
		return nil
	}
	fates, err := a.fatesOf(name)
	if len(fates) > 0 {
		return errNotHere
	}
	return err
}

// NameOwners implements Named.
func (a *attempt) NameOwners() Owners {
	if b, beside := a.backing.(*accepted); beside {
		return b.owners
	}
	return Everybody
}

// fatesOf reads a name's row, but not when its newest fate came about.
func (a *attempt) fatesOf(name string) (Fates, error) {
	if err := checkLengths(name); err != nil {
		return nil, err
	}
	row, err := a.Get(nameKey(name), Guard)
	if err != nil {
		return nil, err
	}
	return DecodeFates(row, someVersion)
}

func checkLengths(names ...string) error {
	for _, name := range names {
		if n := len(NameText(name)); n > maxNameLen {
			return pgerr.New(pgerr.LimitExceeded, "a transaction's name may have %d bytes, and this has %d", maxNameLen, n)
		}
	}
	return nil
}

// ErrNameForbidden is the error for a transaction whose name can no longer commit.
func ErrNameForbidden(name string) error {
	return pgerr.New(pgerr.UniqueViolation, "the transaction named %q can no longer commit, since it has failed, or tidewater.outcome has said that it did not", NameText(name))
}

type nameInDoubt struct{ cause *pgerr.Error }

func (d nameInDoubt) Error() string { return d.cause.Error() }
func (d nameInDoubt) Unwrap() error { return d.cause }

// ErrNameInDoubt is the error for a transaction whose name has a fate that may or may not be that of its own request.
func ErrNameInDoubt(name string) error {
	return nameInDoubt{&pgerr.Error{
		Code:    pgerr.UniqueViolation,
		Message: fmt.Sprintf("the transaction named %q cannot commit, since another role or name space has used that name, perhaps for the same request", NameText(name)),
		Hint:    "Go by tidewater.outcome. To keep names apart, put each role in one name space.",
	}}
}

// ErrNameCommitted is the error for another transaction of a name that has committed.
func ErrNameCommitted(name string) error {
	return pgerr.New(pgerr.UniqueViolation, "a transaction named %q has already committed", NameText(name))
}

// Forbid implements Database.
func (g *Gateway) Forbid(ctx context.Context, by Options, name string, waited time.Duration) error {
	committed, err := g.outcomes(ctx, &by, []string{name}, waited)
	if len(committed) > 0 && err == nil {
		return ErrNameCommitted(name)
	}
	return err
}

// outcomes settles names in transactions of its own, for a statement that has waited so long already.
// It forbids them in order, a part at a time, and stops at the first part in which one has committed.
func (g *Gateway) outcomes(ctx context.Context, by *Options, names []string, waited time.Duration) (Committed, error) {
	if err := checkLengths(names...); err != nil {
		return nil, err
	}
	s := g.newSession()
	defer s.Close()
	for done := 0; done < len(names); waited = 0 {
		part := 0
		for cost := 0; done+part < len(names) && cost < namesAtOnce; part++ {
			cost += nameCost(names[done+part])
		}
		// At first it looks at them all, so that the statement learns of every commit in one go.
		looked := names[done : done+part]
		if done == 0 {
			looked = names
		}
		if found, err := s.settle(ctx, by, looked, part, waited); err != nil || len(found.committed) > 0 {
			return found.committed, err
		}
		done += part
	}
	return Committed{}, nil
}

// findings are what has become of some names. Those that are forbidden already are in neither.
type findings struct {
	committed Committed
	open      []string
}

// settle looks at some names. If none has committed, it forbids the first count.
func (s *session) settle(ctx context.Context, by *Options, names []string, count int, waited time.Duration) (found findings, err error) {
	s.startWatch()
	s.arrived, s.waited = s.arrived-waited, waited
	_, err = s.run(ctx, Options{Role: by.Role, NameRule: by.NameRule}, nil, func(Tx) (_ []byte, commit bool, err error) {
		if found, err = s.lookAt(names); err != nil {
			return nil, false, err
		}
		if len(found.committed) > 0 || len(found.open) == 0 || count == 0 {
			s.fresh = true // A fate never changes, so any snapshot that shows one is fresh enough.
			return nil, false, nil
		}
		err = s.forbid(names[:count])
		s.fresh = s.fresh || !s.hasWrites()
		return nil, s.hasWrites(), err
	})
	if err != nil && pgerr.From(err).Code == pgerr.CompletionUnknown {
		// The question itself has nothing to commit that the client could lose.
		return findings{}, s.g.unavailable("learn the outcome")
	}
	return found, err
}

// lookAt judges some names by the attempt's snapshot, and does not count them among its reads.
func (s *session) lookAt(names []string) (findings, error) {
	if err := s.refuseDuringRestore(); err != nil {
		return findings{}, err
	}
	rows, found := make([]recent.Row, len(names)), findings{committed: Committed{}}
	for i, name := range names {
		rows[i].Key = nameKey(name)
	}
	if err := s.fill(rows); err != nil {
		return findings{}, err
	}
	for i, row := range rows {
		fates, err := DecodeFates(row.Value, row.Version)
		if err != nil {
			return findings{}, err
		}
		switch answer, err := s.ask(names[i], fates); {
		case err != nil:
			return findings{}, err
		case answer.Committed != 0:
			found.committed[names[i]] = answer.Committed
		case answer.Open:
			found.open = append(found.open, names[i])
		}
	}
	return found, nil
}

// ask gives a refusal only from a fresh snapshot, since its cause may just have been removed.
func (s *session) ask(name string, fates Fates) (Answer, error) {
	answer, err := s.opts.Names().Ask(&s.attempt, name, fates)
	if _, refused := errors.AsType[*pgerr.Error](err); refused && !s.fresh {
		err = errNeedFresh
	}
	return answer, err
}

// forbid makes the answer no final for some names, by reads and writes of the attempt. It fails with errNeedFresh if one
// has committed since it was looked at.
func (s *session) forbid(names []string) error {
	wanted := make([]keys.Key, len(names))
	for i, name := range names {
		wanted[i] = nameKey(name)
	}
	if err := s.Prefetch(wanted); err != nil {
		return err
	}
	cost := 0
	for _, name := range names {
		fates, err := s.fatesOf(name)
		if err != nil {
			return err
		}
		switch answer, err := s.ask(name, fates); {
		case err != nil:
			return err
		case answer.Committed != 0:
			return errNeedFresh
		case answer.Open:
			owned := OwnedName(NameText(name), answer.Owners)
			if err := s.addFate(fates, owned, nameRefused); err != nil {
				return err
			}
			cost += nameCost(owned) + fates.size()
		}
	}
	if cost == 0 {
		return nil
	}
	return s.payForBareNames(cost)
}

var errRestoring = pgerr.New(pgerr.CannotServe,
	"the outcome is not known while a backup is being restored; ask again when `tidewater restore` has ended, and run that again if it was interrupted")

// refuseDuringRestore keeps a name from being settled while the backup's names are still to come.
func (s *session) refuseDuringRestore() error {
	version, err := s.Get(keys.SchemaVersion, Unchecked)
	switch restoring := bytes.HasPrefix(version, []byte(keys.Restoring)); {
	case err != nil:
	case version == nil:
		// A restore may yet begin. Later none can, and so no schema change need abort the question.
		_, err = s.Get(keys.SchemaVersion, Guard)
	case restoring && !s.fresh:
		err = errNeedFresh
	case restoring:
		err = errRestoring
	}
	return err
}

// errNeedLocks ends a run of a statement that has taken rows to be free, at a point where it would do what cannot be undone.
var errNeedLocks = errors.New("the statement must have its locks before it goes on")

// Outcomes implements Tx. To forbid a name cannot be taken back, so an attempt that is only a guess must not get that far.
func (s *session) Outcomes(names ...string) (Committed, error) {
	s.attempt.needsGateway = true
	switch p := s.locks.pass; {
	case s.oneMessage && !s.fresh:
		return nil, errNeedFresh
	case p == nil && s.oneMessage && s.triesLocks, p != nil && (p.beforeSnapshot || !p.satisfied()):
		return nil, errNeedLocks
	case p != nil && p.doubt != noDoubt: // It has used a locked row as it no longer is.
		return nil, s.abortOutdated()
	case p != nil:
		p.acted = true
	}
	if s.oneMessage || s.locks.pass != nil {
		return s.refuseLater(names)
	}
	return s.g.outcomes(s.ctx, &s.opts, names, s.waited)
}

// PeekOutcome implements Open.
func (t *interactive) PeekOutcome(name string) (clock.Timestamp, error) {
	found, err := t.peekOutcomes([]string{name})
	return found.committed[name], err
}

// peekOutcomes tells what has become of some names, as far as this site knows, and forbids none.
func (s *session) peekOutcomes(names []string) (findings, error) {
	if err := checkLengths(names...); err != nil {
		return findings{}, err
	}
	aside := s.g.newSession()
	defer aside.Close()
	return aside.settle(s.ctx, &s.opts, names, 0, s.waited)
}
