package session

import (
	"errors"
	"slices"
	"testing"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/sql/engine"
)

// mortals are connections that are gone once they have been ended. Each signal to one has something happen.
type mortals struct {
	ended  []uint32
	happen func()
}

func (m *mortals) Backend(id uint32) (engine.Backend, bool) {
	end := func() { m.ended = append(m.ended, id); m.happen() }
	return engine.Backend{ID: id, Cancel: m.happen, Terminate: end}, !slices.Contains(m.ended, id)
}

func TestTransactionThatIsRunAgainSignalsOnce(t *testing.T) {
	c := newClient(t, "")
	other, signals := c.another(), 0
	c.neighbours = &mortals{happen: func() {
		if signals++; signals == 1 {
			other.must(topUp)
		}
	}}
	c.gives("UPDATE c SET n = n * 2 WHERE id = 1 RETURNING pg_terminate_backend(7) AND pg_cancel_backend(8) AND pg_cancel_backend(8) AND n > 0", "t")
	c.gives("SELECT pg_cancel_backend(8)", "t")
	if signals != 4 {
		t.Errorf("four calls sent %d signals", signals)
	}
}

func TestRunThatIsThrownAwaySignalsNobody(t *testing.T) {
	c := newClient(t, "")
	other := c.another()
	targets := &mortals{happen: func() { other.must(topUp) }}
	c.neighbours = targets
	var evidence error
	if c.ask("UPDATE c SET n = 0 WHERE id = 1 AND n = 0 RETURNING pg_terminate_backend(7)") == "" && targets.ended != nil {
		evidence = errors.New("a statement that found no row has ended a connection")
	}
	knownbug.Always(t, "discarded-run-leaves-its-signal", evidence)
}
