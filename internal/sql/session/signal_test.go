package session

import (
	"errors"
	"slices"
	"sync"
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
	targets := &mortals{happen: func() {}}
	c.neighbours = lookingUp{targets, sync.OnceFunc(func() { other.must(topUp) })}
	c.gives("UPDATE c SET n = 0 WHERE id = 1 AND n = 0 RETURNING pg_terminate_backend(7)", "")
	if targets.ended != nil {
		t.Error("a statement that found no row has ended a connection")
	}
}

// lookingUp has something happen while a run looks for its target.
type lookingUp struct {
	*mortals
	meanwhile func()
}

func (l lookingUp) Backend(id uint32) (engine.Backend, bool) {
	l.meanwhile()
	return l.mortals.Backend(id)
}

func TestSignalIsSentOnceItsRunCounts(t *testing.T) {
	c := newClient(t, "")
	other := c.another()
	targets := &mortals{happen: func() { other.must(topUp) }}
	c.neighbours = targets
	c.gives("UPDATE c SET n = 0 WHERE id = 1 AND n = 0 RETURNING pg_terminate_backend(7)", "t")
	c.gives("UPDATE c SET n = 0 WHERE id = 1 RETURNING pg_terminate_backend(8), 1 / n", "22012")
	if !slices.Equal(targets.ended, []uint32{7, 8}) {
		t.Errorf("the connections %v have been ended", targets.ended)
	}
}

func TestRunThatWaitsAndIsThrownAwaySignalsNobody(t *testing.T) {
	c := newClient(t, "")
	other := c.another()
	targets := &mortals{happen: func() { other.must(topUp) }}
	c.neighbours = targets
	c.must(`CREATE FUNCTION reap() RETURNS bool LANGUAGE plpgsql AS $$ DECLARE ended bool; BEGIN
		SELECT pg_terminate_backend(7) INTO ended FROM c WHERE id = 1 AND n = 0; PERFORM pg_advisory_xact_lock(1); RETURN ended IS NOT NULL; END $$`)
	var evidence error
	if c.ask("SELECT reap()") == "f" && targets.ended != nil {
		evidence = errors.New("a function that found no row has ended a connection")
	}
	knownbug.Always(t, "signal-before-a-wait-stands", evidence)
}
