package audit

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// pendingPrefix begins the name of a Pending's file.
const pendingPrefix = "pending-"

// Pending is events that the node's next start records among the Changes, unless they are withdrawn first.
// So a node that dies while a change commits does not hide it.
type Pending struct{ withdrawn, gone chan struct{} }

// Prepare returns once a Pending would outlast the process. Its sync goes on beside the commit.
func (l *Log) Prepare(events []Event) *Pending {
	if l == nil || len(events) == 0 {
		return nil
	}
	for i := range events {
		l.complete(&events[i])
	}
	p, written := &Pending{make(chan struct{}), make(chan struct{})}, make(chan struct{})
	go func() {
		defer close(p.gone)
		f, err := os.OpenFile(filepath.Join(l.dir, pendingPrefix+rand.Text()), os.O_WRONLY|os.O_CREATE, 0o600)
		if !l.check(err) {
			close(written)
			return
		}
		err = json.NewEncoder(f).Encode(events)
		close(written)
		go func() { l.check(errors.Join(err, f.Sync(), f.Close())) }()
		<-p.withdrawn
		l.check(os.Remove(f.Name()))
	}()
	awaitDisk(written)
	return p
}

// Withdraw may be called on nil.
func (p *Pending) Withdraw() {
	if p != nil {
		close(p.withdrawn)
		awaitDisk(p.gone)
	}
}

func awaitDisk(done <-chan struct{}) {
	select {
	case <-done:
	case <-time.After(diskWait):
	}
}

// recordPending takes up what the last process has left.
func (l *Log) recordPending() {
	entries, err := os.ReadDir(l.dir)
	l.check(err)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), pendingPrefix) {
			continue
		}
		var events []Event
		path, lost := filepath.Join(l.dir, entry.Name()), l.LeftOut(Changes)
		text, err := os.ReadFile(path)
		if err == nil && json.Unmarshal(text, &events) != nil {
			events = []Event{{Kind: leftOutKind, Count: 1}}
		}
		if l.Record(Changes, events...); l.check(err) && l.LeftOut(Changes) == lost {
			l.check(os.Remove(path))
		}
	}
}
