package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// obeyer is a core whose messages are functions.
type obeyer struct{}

func (obeyer) Flush() time.Duration { return time.Hour }

func (obeyer) Handle(_ cluster.Process, message any) {
	if sent, ok := message.(obeyed); ok {
		sent()
	} else {
		message.(func())()
	}
}

func startObeyers(t *testing.T) *machinery {
	board := cluster.NewBoard(cluster.Process{Node: "east"}, clock.System())
	m := newMachinery(board, clock.System(), slog.New(slog.DiscardHandler), nil)
	if err := m.startReactor(); err != nil {
		t.Fatal(err)
	}
	_ = m.startSyncers() // A test that needs them looks for them.
	ctx, stop := context.WithCancel(t.Context())
	t.Cleanup(func() { stop(); m.stop() })
	m.run(ctx, [actor.Parts]actor.Core{obeyer{}, obeyer{}, obeyer{}, obeyer{}, obeyer{}})
	return m
}

func TestCoreThatIsStuckInTheReactorHoldsUpNoOther(t *testing.T) {
	m := startObeyers(t)
	heard, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	hear := func() { heard <- struct{}{} }
	for part := range actor.Parts {
		m.deliver(cluster.Process{}, part, hear)
		<-heard
	}
	others := []actor.Part{actor.Control, actor.Adjudicator, actor.Frontier, actor.Gateway}
	m.reactor.NewTimer(func() {
		m.deliver(cluster.Process{}, actor.CommitLog, func() {
			for _, part := range others {
				m.loops[actor.CommitLog].Post(part, hear)
			}
			<-release
		})
	}).Reset(time.Millisecond)
	for range others {
		<-heard
	}
}

// divertedFile has direct writes go to another descriptor.
type divertedFile struct {
	*os.File
	direct *os.File
	synced chan bool
}

func (f divertedFile) SyncData() error { return f.Sync() }

func (f divertedFile) BeginDirect([]actor.Piece) (uintptr, func(bool) error) {
	return f.direct.Fd(), func(synced bool) error { f.synced <- synced; return nil }
}

func TestDirectWrite(t *testing.T) {
	for name, c := range map[string]struct {
		other  string
		mode   int
		synced bool
		want   string
		err    error
	}{
		"that works": {mode: os.O_RDWR, synced: true, want: "new entry"},
		"that fails is made again in the usual way": {mode: os.O_RDONLY, want: "new entry"},
		"whose sync fails is not made again":        {other: os.DevNull, mode: os.O_RDWR, err: syscall.EINVAL},
	} {
		t.Run(name, func(t *testing.T) {
			m, path := startObeyers(t), filepath.Join(t.TempDir(), "log")
			if m.syncers == nil {
				t.Skip("this system has no syncers")
			}
			f := divertedFile{synced: make(chan bool, 1)}
			f.File, _ = os.Create(path)
			defer f.Close()
			if c.other == "" {
				c.other = path
			}
			f.direct, _ = os.OpenFile(c.other, c.mode, 0)
			defer f.direct.Close()

			env, ended, seen := m.loops[actor.CommitLog], make(chan error, 1), make(chan []byte, 1)
			pieces := []actor.Piece{{Data: []byte("old entry")}, {Data: []byte("new")}}
			actor.DurableWrite{File: f, Pieces: pieces}.Start(env, actor.LogWatermarks, func(err error) { ended <- err })
			env.Background(actor.LogWatermarks, func() {
				data, _ := os.ReadFile(path)
				seen <- data
			}, nil)
			if err, synced, data := <-ended, <-f.synced, <-seen; !errors.Is(err, c.err) || synced != c.synced || string(data) != c.want {
				t.Errorf("it ended with %v, the direct sync was done: %v, and the lane's next job saw %q", err, synced, data)
			}
		})
	}
}
