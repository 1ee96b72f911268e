package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
)

// A transaction's name is a key that it inserts, so the ordinary check lets it commit only once.
// Outcomes inserts the same key before it says no, so that no is final.

// maxNameLen bounds a name's text.
const maxNameLen = 1024

func nameKey(name string) keys.Key { return keys.Append(nil, keys.NameTable, []byte(NameText(name))) }

// claimName makes the attempt insert its name, if it has one.
func (a *attempt) claimName(name string) error {
	others, err := a.freeName(name)
	if err != nil || name == "" {
		return err
	}
	return a.addFateToRead(others, name, nameCommitted)
}

// addFateToRead is addFate for what fatesOf has returned.
func (a *attempt) addFateToRead(others Fates, name string, newest byte) (err error) {
	if n := len(others); n > 0 && others[n-1].committed != 0 { // The row's version will no longer be that commit's.
		if others[n-1].committed, err = a.Version(nameKey(name)); err != nil {
			return err
		}
	}
	return a.addFate(others, name, newest)
}

func (a *attempt) addFate(earlier Fates, name string, newest byte) error {
	op := keys.Insert
	if len(earlier) > 0 {
		if _, err := a.Get(nameKey(name), Guard); err != nil {
			return err
		}
		op = keys.Update
	}
	of, _ := ownersOf(name)
	return a.Write(op, nameKey(name), earlier.appendRow(nil, newest, of))
}

// checkName fails if the name is taken. That is for good, so it is true at any snapshot.
func (a *attempt) checkName(name string) error {
	_, err := a.freeName(name)
	return err
}

// freeName is checkName, and returns the fates that the name's text has for other roles.
func (a *attempt) freeName(name string) (Fates, error) {
	if name == "" {
		return nil, nil
	}
	fates, err := a.fatesOf(name)
	if s, atGateway := a.backing.(*session); atGateway && err == nil { // A rerun meets only fates that are newer than its gateway's snapshot.
		err = s.checkPresentOwners(name, fates)
	}
	return fates, cmp.Or(err, nameTaken(name, fates))
}

// checkPresentOwners fails if the name is taken by the roles as they are now. It got its owners before the snapshot was taken,
// perhaps at a site that had yet to hear of a new name space. A change after the snapshot conflicts, as for any statement.
func (s *session) checkPresentOwners(name string, fates Fates) error {
	logins := s.opts.Logins
	if logins == nil {
		return nil
	}
	present := logins.PresentName(name)
	if present == name {
		return fates.Doubt(name, logins)
	}
	s.needsGateway = true // A rerun would know only the earlier owners.
	return cmp.Or(fates.Doubt(name, logins), fates.Doubt(present, logins), nameTaken(present, fates))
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

func nameTaken(name string, fates Fates) error {
	switch {
	case !fates.Taken(name):
		return nil
	case fates.Committed(name) != 0:
		return ErrNameCommitted(name)
	}
	return pgerr.New(pgerr.UniqueViolation, "the transaction named %q can no longer commit, since it has failed, or tidewater.outcome has said that it did not", NameText(name))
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
		if committed, err := s.settle(ctx, by, looked, part, waited); err != nil || len(committed) > 0 {
			return committed, err
		}
		done += part
	}
	return Committed{}, nil
}

// settle returns those of the names that have committed. If there are none, it forbids the first count.
func (s *session) settle(ctx context.Context, by *Options, names []string, count int, waited time.Duration) (Committed, error) {
	rows, committed := make([]recent.Row, len(names)), Committed{}
	for i, name := range names {
		rows[i].Key = nameKey(name)
	}
	s.startWatch()
	s.arrived, s.waited = s.arrived-waited, waited
	_, err := s.run(ctx, Options{Role: by.Role}, nil, func(Tx) ([]byte, bool, error) {
		if err := s.refuseDuringRestore(); err != nil {
			return nil, false, err
		}
		if err := s.fill(rows); err != nil {
			return nil, false, err
		}
		byText := map[string]Fates{}
		for i, row := range rows {
			fates, err := DecodeFates(row.Value, row.Version)
			if err != nil {
				return nil, false, err
			}
			if at, err := fates.Answer(names[i], by.Logins); err != nil {
				return nil, false, err
			} else if at != 0 {
				committed[names[i]] = at
			}
			byText[NameText(names[i])] = fates
		}
		cost := 0
		for i, name := range names[:count] {
			fates := byText[NameText(name)]
			if len(committed) > 0 || fates.Settled(name) {
				continue
			}
			if err := s.addFate(fates, name, nameRefused); err != nil {
				return nil, false, err
			}
			byText[NameText(name)] = fates.With(name, 0)
			cost += nameCost(name) + len(rows[i].Value)
		}
		if cost == 0 {
			s.fresh = true // A fate never changes, so any snapshot that shows one is fresh enough.
			return nil, false, nil
		}
		return nil, true, s.payForBareNames(cost)
	})
	if err != nil && pgerr.From(err).Code == pgerr.CompletionUnknown {
		// The question itself has nothing to commit that the client could lose.
		return nil, s.g.unavailable("learn the outcome")
	}
	return committed, err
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
	committed, err := t.peekOutcomes([]string{name})
	return committed[name], err
}

// peekOutcomes returns those of some names that have committed, as far as this site knows, and forbids none.
func (s *session) peekOutcomes(names []string) (Committed, error) {
	if err := checkLengths(names...); err != nil {
		return nil, err
	}
	aside := s.g.newSession()
	defer aside.Close()
	return aside.settle(s.ctx, &s.opts, names, 0, s.waited)
}
