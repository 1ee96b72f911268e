package plpgsql

import (
	"slices"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// maxTogether bounds the keys of one prefetch, and so what a function that returns early has wasted.
const maxTogether = 32

// schedule collects the statements of one list, and fetches the keys that they will read together.
//
// A key is fetched as soon as it is known: at the start of the list, or after the last statement
// that assigns to one of its variables. So a function takes a round trip to the stores for each
// step in its chain of dependent reads, and not for each read. A branch or a loop's body is a list of
// its own. All this is only a hint: a key that is fetched and not read is not checked at commit.
type schedule struct {
	actions []action
	// fetches has the keys to fetch before each action, and settled the first action before which each slot has its value.
	fetches [][]*plan.Lookup
	settled map[int]int
}

// add appends a statement, given the keys that it reads and the variables that it may set.
func (s *schedule) add(a action, lookups []*plan.Lookup, assigned []*variable) {
	s.actions, s.fetches = append(s.actions, a), append(s.fetches, nil)
	for _, l := range lookups {
		at := 0
		for _, slot := range l.Variables {
			at = max(at, s.settled[slot])
		}
		if len(s.fetches[at]) < maxTogether && !slices.ContainsFunc(s.fetches[at], l.Same) {
			s.fetches[at] = append(s.fetches[at], l)
		}
	}
	for _, v := range assigned {
		s.settled[v.slot] = len(s.actions)
		for _, field := range v.fields {
			s.settled[field.slot] = len(s.actions)
		}
	}
}

func (c *compiler) withFetches(s *schedule) []action {
	var all []action
	for i, a := range s.actions {
		if lookups := s.fetches[i]; len(lookups) > 1 {
			all = append(all, c.prefetching(lookups))
		}
		all = append(all, a)
	}
	return all
}

func prefetch(lookups []*plan.Lookup) action {
	return func(f *exec.Frame) signal {
		if f.Tx.Prefetches() {
			for _, l := range lookups {
				f.Anticipate(&l.Lookup)
			}
			f.FetchAnticipated()
		}
		return proceed
	}
}

// hoist takes from a loop's body the keys that depend on no variable that the body sets.
func (s *schedule) hoist() (ahead []*plan.Lookup) {
	if len(s.fetches) == 0 {
		return nil
	}
	s.fetches[0] = slices.DeleteFunc(s.fetches[0], func(l *plan.Lookup) bool {
		if slices.ContainsFunc(l.Variables, func(slot int) bool { return s.settled[slot] > 0 }) {
			return false
		}
		ahead = append(ahead, l)
		return true
	})
	return ahead
}

// count runs a loop whose variable takes known values, and fetches the keys of many turns together.
func (l *loop) count(f *exec.Frame, v *variable, turns int64, value func(turn int64) types.Value) (s signal) {
	fetched, batch := turns, int64(f.Shortcuts.FirstTurns)
	if len(l.ahead) > 0 && f.Tx.Prefetches() {
		fetched = 0
	}
	for turn, over := int64(0), false; !over && turn < turns; turn++ {
		if turn == fetched {
			for end := min(turn+batch, turns); fetched < end; fetched++ {
				f.Slots[v.slot] = value(fetched)
				for _, lookup := range l.ahead {
					f.Anticipate(&lookup.Lookup)
				}
			}
			f.FetchAnticipated()
			batch = min(2*batch, int64(f.Shortcuts.MaxTurns))
		}
		v.set(f, value(turn))
		if f.Scout != nil {
			s, over = l.scout(f)
		} else {
			s, over = l.turn(f)
		}
	}
	f.Slots[l.found] = types.NewBool(turns > 0)
	return s
}

// countLate is count for a loop that may pause. It is apart, since its value must be on the heap.
func (l *loop) countLate(f *exec.Frame, v *variable, turns int64, value func(turn int64) types.Value) signal {
	c := &course{loop: l, end: func(f *exec.Frame) { f.Slots[l.found] = types.NewBool(turns > 0) }}
	c.next = func(f *exec.Frame, turn int) bool {
		if int64(turn) < turns {
			v.set(f, value(int64(turn)))
		}
		return int64(turn) < turns
	}
	return c.from(f, 0, nil)
}

// scout is turn for a Tx that may lack rows. An error that follows from that, such as STRICT's, would hide
// what the later turns need, and each of them would cost an attempt and a round trip of its own.
func (l *loop) scout(f *exec.Frame) (s signal, over bool) {
	mark := f.Mark()
	err := fail.Try(func() { s, over = l.turn(f) })
	if err != nil && (f.TxErr != nil || !f.Scout.Missed()) {
		fail.Raise(err)
	} else if err != nil {
		f.Unwind(mark)
	}
	return s, over
}
