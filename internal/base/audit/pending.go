package audit

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tidewater/internal/base/pgerr"
)

// pendingPrefix begins the name of a Pending's file.
const pendingPrefix = "pending-"

// Pending is events that the node's next start records among the Changes, unless they are withdrawn first.
// So a node that dies while a change commits does not hide it.
type Pending struct{ withdrawn, gone chan struct{} }

const (
	// maxPending bounds the files of all that are pending, beside the small one that each connection may have.
	maxPending = 384 << 20
	// prepareWait is how long a disk may take over one of them.
	prepareWait = 8 * time.Second
	// lineOverhead is about what a line has beside its statement.
	lineOverhead = 256
)

var errStalled = pgerr.New(pgerr.Overloaded, "this node's disk has not taken the audit log's note of the change in %v, so nothing was committed; retry at another node", prepareWait)

// LineSize returns about how many bytes a statement takes in the log, where a control character has six.
func LineSize(statement string) int {
	size := byteCount(lineOverhead)
	_ = writeLine(&size, &Event{Statement: statement}) // Counting cannot fail.
	return int(size)
}

type byteCount int

func (c *byteCount) Write(data []byte) (int, error) {
	*c += byteCount(len(data))
	return len(data), nil
}

// writeArray encodes one event at a time, so that their text is never in memory together.
func writeArray(to io.Writer, events []Event) error {
	w, separator := bufio.NewWriter(to), byte('[')
	for i := range events {
		if err := errors.Join(w.WriteByte(separator), writeLine(w, &events[i])); err != nil {
			return err
		}
		separator = ','
	}
	return errors.Join(w.WriteByte(']'), w.Flush())
}

// Prepare returns once a Pending of one client's events would outlast the process. Its sync goes on beside the commit.
// After an error the change must not be committed. A disk that refuses the file is no such error, since a full one needs DROP TABLE.
func (l *Log) Prepare(events []Event) (*Pending, error) {
	if l == nil || len(events) == 0 {
		return nil, nil
	}
	for i := range events {
		l.complete(&events[i])
	}
	var size byteCount
	if err := writeArray(&size, events); err != nil {
		return nil, err
	}
	account := l.pending.Account()
	if err := account.Set(events[0].User, int(size)); err != nil {
		return nil, err
	}
	p, written := &Pending{make(chan struct{}), make(chan struct{})}, make(chan struct{})
	go func() {
		defer close(p.gone)
		defer account.Close()
		f, err := os.OpenFile(filepath.Join(l.dir, pendingPrefix+rand.Text()), os.O_WRONLY|os.O_CREATE, 0o600)
		if !l.check(err) {
			close(written)
			return
		}
		err = writeArray(f, events)
		close(written)
		go func() { l.check(errors.Join(err, f.Sync(), f.Close())) }()
		<-p.withdrawn
		l.check(os.Remove(f.Name()))
	}()
	if !await(written, prepareWait) {
		close(p.withdrawn)
		return nil, errStalled
	}
	return p, nil
}

// Withdraw may be called on nil.
func (p *Pending) Withdraw() {
	if p != nil {
		close(p.withdrawn)
		await(p.gone, diskWait)
	}
}

func await(done <-chan struct{}, limit time.Duration) bool {
	select {
	case <-done:
		return true
	case <-time.After(limit):
		return false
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
