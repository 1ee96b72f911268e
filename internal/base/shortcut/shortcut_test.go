package shortcut

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestModesSurviveTheirText(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		modes, read := Draw(random), All(Off)
		if err := read.UnmarshalText([]byte(modes.String())); err != nil || read != modes {
			t.Fatalf("%v is read as %v, %v", modes, read, err)
		}
	}
	var read Modes
	want := All(Forced)
	if want[Deltas] = Off; read.UnmarshalText([]byte("forced,deltas=off")) != nil || read != want {
		t.Errorf("a mode for all and an exception are read as %v", read)
	}
	for _, bad := range []string{"", "calls", "calls=on", "nothing=off"} {
		if read.UnmarshalText([]byte(bad)) == nil {
			t.Errorf("%q is accepted", bad)
		}
	}
}

func TestEachShortcutHasItsOwnName(t *testing.T) {
	for i, name := range names {
		if name == "" || slices.Index(names[:], name) != i {
			t.Errorf("shortcut %d is called %q", i, name)
		}
	}
}

func TestOnlyTheUsualModeHeedsTheNodesRule(t *testing.T) {
	for mode, want := range map[Mode][2]bool{Usual: {false, true}, Off: {false, false}, Forced: {true, true}} {
		s := New(All(mode), 1)
		if got := [2]bool{s.Takes(Calls, false), s.Takes(Calls, true)}; got != want || s.Allows(Calls) != want[1] {
			t.Errorf("%v gives %v", mode, got)
		}
	}
}

func TestRandomAnswersFollowTheSeed(t *testing.T) {
	a, b := New(All(Random), 7), New(All(Random), 7)
	var seen [Random]int
	for range 300 {
		mode := a.Ask(Loop)
		if seen[mode]++; b.Ask(Loop) != mode {
			t.Fatal("one seed gives different answers")
		}
	}
	if slices.Min(seen[:]) < 60 {
		t.Errorf("the answers are uneven: %v", seen)
	}
}
