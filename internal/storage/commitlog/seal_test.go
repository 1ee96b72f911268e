package commitlog

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
)

// crashNoter survives the crash of its core.
type crashNoter struct {
	actor.Env
	err error
}

func (c *crashNoter) Crash(err error) { c.err = err }

func TestOnlyAnEntryThatStaysUnreadableEndsTheProcess(t *testing.T) {
	fs := vfs.NewMem()
	boot(t, fs, 1, 3).vote(2)
	p := boot(t, fs, 2, 3)
	p.sealed()
	r, env := p.ensure(0), &crashNoter{Env: p.env}
	r.env = env
	flip := func() {
		rewrite(t, fs, r.head().segments[0].path, func(data []byte) []byte {
			data[bytes.Index(data, []byte("of entry 1"))-1] ^= 0xff
			return data
		})
	}
	ask := func(index uint64) {
		p.Handle(p.board.Self, &fetch{name: r.name, first: index})
		p.env.Time += unreadableLimit
	}
	p.env.Time += unreadableLimit
	flip()
	ask(1)
	flip()
	ask(1)
	flip()
	if ask(1); env.err != nil {
		t.Fatalf("a failure from before a good read still counts: %v", env.err)
	}
	ask(2)
	if ask(1); !errors.Is(env.err, ErrUnreadable) {
		t.Errorf("a good read of another entry hides the bad one: %v", env.err)
	}
}
