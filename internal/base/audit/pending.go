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
	"syscall"
	"time"

	"tidewater/internal/base/pgerr"
)

// pendingPrefix begins the name of a Pending's file.
const pendingPrefix = "pending-"

// Pending is events that the node's next start records among the Changes, unless they are withdrawn first.
// So a node that dies while a change commits does not hide it.
type Pending struct {
	// ended says whether the file is to be removed.
	ended chan bool
	gone  chan struct{}
	// stands is set once the disk has failed to take the lines that were to replace it.
	stands bool
}

const (
	// maxPending bounds the files of all that are pending, beside the small one that each connection may have.
	maxPending = 384 << 20
	// prepareWait is how long a disk may take over one of them.
	prepareWait = 8 * time.Second
	// lineOverhead is about what a line has beside its statement.
	lineOverhead = 256
)

var errRefused = pgerr.New(pgerr.Overloaded, "this node's disk has refused the audit log's note of the change, so nothing was committed; retry at another node")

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

// Prepare returns once a Pending of one client's events would outlast a power loss.
// After an error the change must not be committed. A full disk is no such error, since it needs DROP TABLE.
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
	p, written := &Pending{ended: make(chan bool, 1), gone: make(chan struct{})}, make(chan error, 1)
	go func() {
		defer close(p.gone)
		defer account.Close()
		path := filepath.Join(l.dir, pendingPrefix+rand.Text())
		written <- l.writeNote(path, events)
		if <-p.ended {
			l.check(os.RemoveAll(path))
		}
	}()
	select {
	case err := <-written:
		if l.check(err) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			return p, nil
		}
		p.Withdraw()
		return nil, errRefused
	case <-time.After(prepareWait):
		p.ended <- true
		return nil, errStalled
	}
}

func (l *Log) writeNote(path string, events []Event) error {
	if err := makeFolder(l.dir); err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(writeArray(f, events), l.flush(f), f.Close(), syncFolder(l.dir))
}

// Settle records what has become of the changes of a Pending, which may be nil. If the disk does not take that, it cannot be withdrawn.
func (l *Log) Settle(p *Pending, events []Event) {
	if l != nil && !l.recordChanges(events) && p != nil {
		p.stands = true
	}
}

// Withdraw may be called on nil.
func (p *Pending) Withdraw() {
	if p == nil {
		return
	}
	p.ended <- !p.stands
	select {
	case <-p.gone:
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
		path := filepath.Join(l.dir, entry.Name())
		text, err := os.ReadFile(path)
		if err == nil && json.Unmarshal(text, &events) != nil {
			events = []Event{{Kind: leftOutKind, Count: 1}}
		}
		if l.check(err) && l.recordChanges(events) {
			l.check(os.Remove(path))
		}
	}
}
