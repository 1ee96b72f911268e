// Package shortcut lists the commit path's shortcuts: faster ways to an outcome that a plainer way gives too.
//
// A node takes most of them only under load, and checks have little. So the simulator and a lab can switch each off, force it, or
// have it come and go. No answer may depend on that. A production node has no such setting. SQL's own are in exec.Shortcuts.
package shortcut

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
)

// Shortcut is one of them. To add one takes a constant and a name: seeds and labs then switch it like the others.
type Shortcut uint8

const (
	// Loop serves a connection's repeated requests from their patterns, without its goroutine.
	Loop Shortcut = iota
	// Patterns that one connection has learnt serve others.
	Patterns

	// Calls make their first attempt beside the adjudicator.
	Calls

	// Deltas are applied to the newest rows, in place of a rerun.
	Deltas

	// TypedPrograms stand in for SQL's closures. A process asks once.
	TypedPrograms
	// FlatPrograms run calls in place of SQL's runner. A routine asks for each call, and if forced tries however often they give up.
	FlatPrograms
	// FusedPrograms run calls in place of flat ones, and are asked for in the same way.
	FusedPrograms

	// Trailing leaves it to another goroutine to index a commit in the history. An adjudicator asks for each, and at each hand-off.
	Trailing

	// Threads decide a batch together.
	Threads

	// HeirTables let an adjudicator begin with rows in memory. A process asks once for each epoch.
	HeirTables
	// Filters tell a table of rows that a key has no row. Outlines spare them a scan, and PackedPages make any scan cheaper.
	Filters
	Outlines
	PackedPages

	// Gathering lets a store leave its newest writes unsorted until somebody reads.
	Gathering

	count
)

var names = [count]string{
	Loop:     "loop",
	Patterns: "patterns",

	Calls: "calls",

	Deltas: "deltas",

	TypedPrograms: "typed",
	FlatPrograms:  "flat",
	FusedPrograms: "fused",

	Trailing: "trailing",

	Threads: "threads",

	HeirTables:  "heirs",
	Filters:     "filters",
	Outlines:    "outlines",
	PackedPages: "packed",

	Gathering: "gathering",
}

func (s Shortcut) String() string { return names[s] }

// Names returns those of all shortcuts.
func Names() []string { return slices.Clone(names[:]) }

// Mode says when a shortcut is taken.
type Mode uint8

const (
	// Usual leaves it to the node's own rules.
	Usual Mode = iota
	Off
	// Forced takes it wherever that is safe, whether or not it pays.
	Forced
	// Random is one of the other three, drawn anew for each question.
	Random
)

var modeNames = []string{"usual", "off", "forced", "random"}

func (m Mode) String() string { return modeNames[m] }

// Modes has that of each shortcut. Its text is a list such as "forced,deltas=off", where a mode alone stands for all.
type Modes [count]Mode

// All returns one mode for every shortcut.
func All(mode Mode) (modes Modes) {
	for i := range modes {
		modes[i] = mode
	}
	return modes
}

// Draw returns modes that are mostly forced, since a light load takes few shortcuts by itself.
func Draw(random *rand.Rand) (modes Modes) {
	choices := [...]Mode{Forced, Forced, Forced, Forced, Random, Random, Usual, Off}
	for i := range modes {
		modes[i] = choices[random.IntN(len(choices))]
	}
	return modes
}

func (m Modes) String() string {
	if m == All(m[0]) {
		return m[0].String()
	}
	var parts []string
	for i, mode := range m {
		if mode != Usual {
			parts = append(parts, names[i]+"="+mode.String())
		}
	}
	return strings.Join(parts, ",")
}

// MarshalText implements encoding.TextMarshaler.
func (m Modes) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Modes) UnmarshalText(text []byte) error {
	*m = Modes{}
	for part := range strings.SplitSeq(string(text), ",") {
		name, modeName, named := strings.Cut(part, "=")
		if !named {
			modeName = name
		}
		one, mode := slices.Index(names[:], name), slices.Index(modeNames, modeName)
		switch {
		case mode < 0:
			return fmt.Errorf("%q is no mode of a shortcut; give one of %s", modeName, strings.Join(modeNames, ", "))
		case !named:
			*m = All(Mode(mode))
		case one < 0:
			return fmt.Errorf("there is no shortcut %q; give one of %s", name, strings.Join(names[:], ", "))
		default:
			m[one] = Mode(mode)
		}
	}
	return nil
}

// Switches answers one process's questions. It is safe for concurrent use, and nil has every shortcut as usual.
type Switches struct {
	modes Modes
	// draws makes the answers a function of the seed and of the questions' order, so that the simulator can replay them.
	draws atomic.Uint64
}

// New returns a process's switches.
func New(modes Modes, seed uint64) *Switches {
	if modes == (Modes{}) {
		return nil
	}
	s := &Switches{modes: modes}
	s.draws.Store(seed)
	return s
}

// Mode returns how a shortcut is set, which may be Random.
func (s *Switches) Mode(one Shortcut) Mode {
	if s == nil {
		return Usual
	}
	return s.modes[one]
}

// Ask returns Usual, Off or Forced. Two questions may get different answers, so ask once for each decision.
func (s *Switches) Ask(one Shortcut) Mode {
	if s == nil {
		return Usual
	}
	return s.ask(one)
}

func (s *Switches) ask(one Shortcut) Mode {
	if mode := s.modes[one]; mode != Random {
		return mode
	}
	const stride = 0x9e3779b97f4a7c15
	n := s.draws.Add(stride)
	return Mode(rand.NewPCG(n, n).Uint64() % uint64(Random))
}

// Allows is Ask for a shortcut that is usually taken wherever it can be.
func (s *Switches) Allows(one Shortcut) bool { return s.Ask(one) != Off }

// Takes is Ask for a shortcut of which the node's own rule has said whether it pays.
func (s *Switches) Takes(one Shortcut, pays bool) bool {
	mode := s.Ask(one)
	return mode == Forced || mode == Usual && pays
}
