package txn

import (
	"testing"
	"time"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
)

func TestWaitsInLineAndElsewhereShareTheDeadline(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		// The statement has been in line, and then waited for claims of 1.5 s each, and for something else.
		inLine, other, lockTimeout time.Duration
		claims                     int
		want                       time.Duration
	}{
		"no wait":                {want: waitTimeout},
		"some time in line":      {inLine: 5 * time.Second, want: 4 * time.Second},
		"nearly all of it":       {inLine: 8500 * ms, want: afterLockWait},
		"and another wait":       {inLine: 8500 * ms, other: 600 * ms, want: 300 * ms},
		"up to the limit":        {inLine: 9500 * ms, want: 500 * ms},
		"beyond the limit":       {inLine: 10050 * ms, want: 150 * ms},
		"a longer lock_timeout":  {inLine: 20 * time.Second, lockTimeout: time.Minute, want: waitTimeout},
		"claims are no progress": {claims: 4, want: 3 * time.Second},
	} {
		s := newTestGateway(t).newSession()
		s.opts.LockTimeout, s.waited = c.lockTimeout, c.inLine
		s.excuseWait(c.inLine)
		for range c.claims {
			s.NoteWait(1500 * ms)
		}
		now := s.g.env.Now()
		s.waited, s.arrived = s.waited+c.other, now-c.inLine-c.other-time.Duration(c.claims)*1500*ms
		if left := s.deadline() - now; left != c.want {
			t.Errorf("%s leaves %v, and not %v", name, left, c.want)
		}
	}
}

func TestLockTimeoutThatIsNotCaughtKeepsItsCode(t *testing.T) {
	if code := pgerr.From(&LockTimeout{pgerr.New(pgerr.LockNotAvailable, "too late")}).Code; code != pgerr.LockNotAvailable {
		t.Errorf("its code is %s", code)
	}
}

func TestWaitForRoomEndsWithTheDeadline(t *testing.T) {
	const inLine = 8 * time.Second
	g := newTestGateway(t)
	g.bulk.Take("loader", maxWeight)
	s := beginUniform(g, "loader", nil)
	s.ctx, s.parker = t.Context(), napper{g.env.(*actortest.Env), func() {}}
	for n := range 100_000 {
		s.Write(keys.Insert, numberedKey(n, 0), []byte{1})
	}
	s.arrived, s.waited = g.env.Now()-inLine, inLine
	s.excuseWait(inLine)
	_, err := s.makeWay()
	if took := g.env.Now() - s.arrived; err == nil || pgerr.From(err).Code != pgerr.Overloaded || took > answerLimit {
		t.Errorf("a large commit that had been in line, and then found no room, got %v after %v", err, took)
	}
}
