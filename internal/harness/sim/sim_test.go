package sim

import (
	"bytes"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
)

// A run keeps little and allocates much, so the default would spend a third of the time on collecting.
func TestMain(m *testing.M) {
	debug.SetGCPercent(800)
	m.Run()
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	workers := min(runtime.GOMAXPROCS(0), 8)
	ordinary := Batch{First: 1, Seeds: 150, Workers: workers}.Run(t.Context(), t.Output())
	ofSQL := Batch{First: 1000, Seeds: 40, Workers: workers, SQL: true}.Run(t.Context(), t.Output())
	for _, failure := range ordinary.Failures {
		t.Errorf("seed %d: %v", failure.Seed, failure.Violation)
	}
	for _, failure := range ofSQL.Failures {
		t.Errorf("seed %d with --sql: %v", failure.Seed, failure.Violation)
	}
	for _, way := range ordinary.Unreached() {
		if slices.Contains(ofSQL.Unreached(), way) {
			t.Errorf("in no seed is it so that %s", way)
		}
	}
}

// collecting runs the garbage collector at some lines of a trace, which must change nothing.
type collecting struct {
	to    *bytes.Buffer
	lines int
}

func (c *collecting) Write(line []byte) (int, error) {
	if c.lines++; c.lines%64 == 0 {
		runtime.GC()
	}
	return c.to.Write(line)
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	digests := map[uint64]bool{}
	for seed := uint64(1000); seed < 1020; seed++ {
		var first, second bytes.Buffer
		a, b, quiet := Run(seed, Trace{To: &first}), Run(seed, Trace{To: &collecting{to: &second}}), Run(seed, Trace{})
		if a.Digest != b.Digest || a.Digest != quiet.Digest || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d ran differently each time", seed)
		}
		if digests[a.Digest] {
			t.Errorf("seed %d ran as an earlier one did", seed)
		}
		digests[a.Digest] = true
	}
}

func TestSchemaInTinyPiecesLeavesTheClusterItsTimeToRecover(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		sizes := &s.west.process.cores.Gateway.Sizes
		sizes.WholeWrites, sizes.RequestBytes, sizes.PieceBytes, sizes.FragmentBytes, sizes.RequestsAhead = 0, 1, 1, 12, 0
		s.applications, s.cards = []*application{ferrolink, ledger}, 32
		s.west.process.spawn(func(c *client) { c.connect().awaitSchema() })
		s.within(recoveryLimit/10, "the schema is there", func() bool { return s.installed })
		s.expect(s.piecesAccepted() > 100 && sizes.RequestsAhead == 0, "it went in many pieces, not %d, and the window is as it was", s.piecesAccepted())
	}, withSQL, coarse)
}
