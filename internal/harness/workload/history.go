package workload

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"
)

const (
	// exactOverlaps is the most overlapping changes of which every combination is tried. With more,
	// an answer need only lie within the bounds that they allow.
	exactOverlaps = 8
	// lookBack is how many earlier changes are searched for those few.
	lookBack = 256
)

// An interval is the time for which a request ran, in milliseconds since 1970.
type interval struct{ start, end int64 }

func (i interval) String() string {
	return fmt.Sprintf("from %s for %d ms", time.UnixMilli(i.start).UTC().Format("15:04:05.000"), i.end-i.start)
}

// An observation is what one answer said of a card's balance.
type observation struct {
	interval
	claim claim
	value int64
}

// A change is one entry's effect on one card.
type change struct {
	interval
	amount, rides int64
	halfPrice     bool
	// after is the card's new balance, if told. The receiver of a transfer is not.
	after int64
	told  bool
}

// A state is a card's balance and rides, or a difference between two.
type state struct{ balance, rides int64 }

func (c change) state() state { return state{c.amount, c.rides} }

func (s *state) add(other state, times int64) {
	s.balance += times * other.balance
	s.rides += times * other.rides
}

func (s state) tenthRide() bool { return s.rides%10 == 9 }

// totals adds up some changes.
type totals struct {
	state
	gains int64
}

// A history checks the answers about one card against its entries. An answer must fit a state that
// has every change that ended before its request began, and none that began after it ended.
type history struct {
	card    int64
	slack   int64
	opening state
	// changes is in order of start, once indexed. begun[i] adds up the first i of them.
	changes []change
	begun   []totals
	// ends holds their ends in order, and ended[i] adds up the first i to end.
	ends  []int64
	ended []totals
	// had holds every balance that the card had, in order. It is nil if some are unknown.
	had []int64
}

func runningTotals(changes []change) []totals {
	all := make([]totals, 1, len(changes)+1)
	for i, c := range changes {
		t := all[i]
		t.add(c.state(), 1)
		t.gains += max(0, c.amount)
		all = append(all, t)
	}
	return all
}

func (h *history) index() {
	slices.SortFunc(h.changes, func(a, b change) int { return cmp.Compare(a.end, b.end) })
	h.ended = runningTotals(h.changes)
	untold := 0
	h.had = []int64{h.opening.balance, h.opening.balance + h.ended[len(h.changes)].balance}
	for _, c := range h.changes {
		h.ends = append(h.ends, c.end)
		if c.told {
			h.had = append(h.had, c.after, c.after-c.amount)
		} else {
			untold++
		}
	}
	slices.Sort(h.had)
	// The balance between two incoming transfers is in no entry.
	if untold > 1 {
		h.had = nil
	}
	slices.SortFunc(h.changes, func(a, b change) int { return cmp.Compare(a.start, b.start) })
	h.begun = runningTotals(h.changes)
}

// A test is a claim about the state that a request found.
type test struct {
	// The balance was from least to most, as far as can be said without knowing the rides.
	least, most int64
	// exact, if set, says more.
	exact func(state) bool
}

func (o observation) test() (test, string) {
	switch o.claim {
	case balanceIs:
		return test{least: o.value, most: o.value}, "was read as %d"
	case balanceAtLeast:
		return test{least: o.value, most: math.MaxInt64}, "was said to have at least %d"
	case belowFare:
		return test{0, o.value - 1, func(s state) bool { return !s.tenthRide() || s.balance < o.value/2 }}, "was declined a fare of %d"
	}
	return test{least: 0, most: o.value - 1}, "was said to have less than %d"
}

// check fits each observation, and each balance that a change was told, and returns their number.
func (h *history) check(observations []observation, f *findings) (checked int64) {
	h.index()
	for _, o := range observations {
		if t, said := o.test(); !h.fits(o.interval, t, -1) {
			f.add(clauseAnswers, "card %d %s, %v, which fits no balance that it had then", h.card, fmt.Sprintf(said, o.value), o.interval)
		}
	}
	for i, c := range h.changes {
		if !c.told {
			continue
		}
		checked++
		before := c.after - c.amount
		if !h.fits(c.interval, test{before, before, func(s state) bool { return c.rides == 0 || s.tenthRide() == c.halfPrice }}, i) {
			f.add(clauseAnswers, "card %d went from %d to %d, %v, which fits no balance and rides that it had then", h.card, before, c.after, c.interval)
		}
	}
	return checked + int64(len(observations))
}

// fits reports whether the card can have passed a test at some moment of an interval. If the test is
// of the state that a change found, self is that change; otherwise it is -1.
func (h *history) fits(during interval, t test, self int) bool {
	from, to := during.start-h.slack, during.end+h.slack
	ended, _ := slices.BinarySearch(h.ends, from)
	begun := sort.Search(len(h.changes), func(i int) bool { return h.changes[i].start > to })
	base := h.opening
	base.add(h.ended[ended].state, 1)

	if begun-ended <= exactOverlaps {
		var overlaps []state
		missing := begun - ended
		for i := begun - 1; i >= max(0, begun-lookBack) && missing > 0; i-- {
			if h.changes[i].end >= from {
				missing--
				if i != self {
					overlaps = append(overlaps, h.changes[i].state())
				}
			}
		}
		if missing == 0 {
			return h.reaches(base, overlaps, t)
		}
	}

	gains := h.begun[begun].gains - h.ended[ended].gains
	losses := h.begun[begun].balance - h.ended[ended].balance - gains
	return h.hadBetween(max(t.least, base.balance+losses), min(t.most, base.balance+gains))
}

// reaches reports whether some of the overlaps take s to a state that passes the test.
func (h *history) reaches(s state, overlaps []state, t test) bool {
	if len(overlaps) == 0 {
		return h.hadBetween(max(t.least, s.balance), min(t.most, s.balance)) && (t.exact == nil || t.exact(s))
	}
	with := s
	with.add(overlaps[0], 1)
	return h.reaches(s, overlaps[1:], t) || h.reaches(with, overlaps[1:], t)
}

// hadBetween reports whether the card may ever have had a balance from least to most.
func (h *history) hadBetween(least, most int64) bool {
	i, _ := slices.BinarySearch(h.had, least)
	return least <= most && (h.had == nil || i < len(h.had) && h.had[i] <= most)
}
