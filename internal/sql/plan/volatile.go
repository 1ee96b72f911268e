package plan

import (
	"slices"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// A grouped query computes most expressions of its keys again, from the columns of a group's first row. A
// volatile key would then have another value. But the select list is compiled before the keys are known, so
// in such a query each volatile expression is compiled with a sharing, which is settled afterwards.

// sharing says whether an expression leaves its value in a slot, or takes it from there.
type sharing struct {
	role sharingRole
	slot int
}

type sharingRole uint8

const (
	unshared sharingRole = iota
	gives
	takes
)

func shareable(e *expr) *expr {
	shared, s, eval := *e, new(sharing), e.eval
	shared.sharing, shared.eval = s, func(f *exec.Frame) types.Value {
		switch s.role {
		case unshared:
			return eval(f)
		case gives:
			f.Slots[s.slot] = eval(f)
		}
		return f.Slots[s.slot]
	}
	return &shared
}

// shareKeys has each volatile key that stands inside a later expression take its group's value.
// In an aggregate's argument it takes its row's, which is computed just before.
func (u *Unit) shareKeys(b *block) {
	for _, a := range b.scope.aggregates {
		for _, arg := range a.result.args {
			u.takeKeys(arg, b.groupBy)
		}
	}
	for _, place := range b.later() {
		if read := u.takeKeys(*place, b.groupBy); len(read) > 0 {
			reader := **place
			reader.refs = reader.refs.union(read)
			*place = &reader
		}
	}
}

// takeKeys returns the slots from which parts of e now take their values.
func (u *Unit) takeKeys(e *expr, keys []*expr) (read slots) {
	if !e.volatile || slices.Contains(keys, e) {
		return nil
	}
	i := slices.IndexFunc(keys, func(key *expr) bool { return key.sharing != nil && e.sharing != nil && key.same(e) })
	if i < 0 {
		for _, arg := range e.args {
			read = read.union(u.takeKeys(arg, keys))
		}
		return read
	}
	key := keys[i].sharing
	if key.role == unshared {
		*key = sharing{gives, u.NewSlots(1)}
	}
	if e.sharing != key {
		*e.sharing = sharing{takes, key.slot}
	}
	return slots{key.slot}
}

// onceIfCorrelated keeps the rows of a volatile function in FROM, if its query turns out to run for each outer row.
func (u *Unit) onceIfCorrelated(q query, s *scope) exec.Source {
	return func(next exec.Step) exec.Step {
		if !s.runsForEachOuterRow() {
			return q.source(next)
		}
		return exec.NewShared(&u.Layout, q.source, q.outputSlots()).Rows(q.first)(next)
	}
}
