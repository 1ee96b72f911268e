// Package audit writes a node's record of who logged in, who was refused, and what was changed.
//
// Each of the three has files of its own, so that no flood of one pushes out another's. A line is a JSON object,
// so nothing that a user writes can pass for another field or line. See journal/audit-log.md.
package audit

import (
	"encoding/json"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tidewater/internal/base/governor"
)

// Stream names a file.
type Stream uint8

// The streams.
const (
	Logins Stream = iota
	Refusals
	Changes
	Streams
)

func (s Stream) String() string { return [Streams]string{"logins", "refusals", "changes"}[s] }

const (
	// maxQueued calls of Record may wait for the disk, in Logins and in Refusals. All the clients of a failed node log in at once.
	maxQueued = 16 << 10
	// A file is synced each period, and is told then how many events were left out.
	period = time.Second
	// Anybody can cause a refusal, so only so many of each source are written in a period.
	refusalsPerPeriod = 100
	// diskWait is how long a bad disk may keep a client whose change is settled, or a node that is ending.
	diskWait = time.Second
	// maxName bounds the fields that a stranger chooses.
	maxName, maxMessage = 128, 1 << 10
)

const leftOutKind = "left out"

// Client is who caused an event.
type Client struct {
	User        string `json:"user,omitempty"`
	Database    string `json:"database,omitempty"`
	Application string `json:"application,omitempty"`
	Address     string `json:"client,omitempty"`
	PID         uint32 `json:"pid,omitempty"`
}

// Event is a line. Record fills in the Time and the Node.
type Event struct {
	Time time.Time `json:"time"`
	Node string    `json:"node"`
	Kind string    `json:"event"`
	Client
	// Code and Message say why a client was refused.
	Code    string `json:"code,omitempty"`
	Message string `json:"message,omitempty"`
	// Page is the path of an HTTP request.
	Page string `json:"page,omitempty"`
	// Role is whose privileges the Statement had.
	Role      string `json:"role,omitempty"`
	Command   string `json:"command,omitempty"`
	Statement string `json:"statement,omitempty"`
	// Commit is a string, since most readers of JSON would round it.
	Commit int64 `json:"commit_ts,omitempty,string"`
	// Count is that of the events that were left out.
	Count uint64 `json:"count,omitempty"`
}

// Log is safe for concurrent use. A nil one records nothing.
type Log struct {
	dir, node string
	logger    *slog.Logger
	flush     func(*os.File) error
	streams   [Streams]stream
	closing   chan struct{}
	// pending counts the bytes of the files of each Pending.
	pending  *governor.Budget
	refusals rateLimit
}

type stream struct {
	file   *file
	queue  chan []Event
	closed chan struct{}
}

// source is what floods are told apart by. Its kind keeps a stranger who claims a role's name from hiding what that role does.
type source struct{ kind, user string }

// rateLimit counts the refusals of this period.
type rateLimit struct {
	mu     sync.Mutex
	counts map[source]int
}

func (r *rateLimit) admits(from source, count int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.counts == nil {
		r.counts = map[source]int{}
	}
	r.counts[from] += count
	return r.counts[from] <= refusalsPerPeriod
}

func (r *rateLimit) reset() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts = nil
}

// Open starts a node's log in a folder.
func Open(dir, node string, logger *slog.Logger) *Log {
	return open(dir, node, logger, (*os.File).Sync)
}

func open(dir, node string, logger *slog.Logger, flush func(*os.File) error) *Log {
	l := &Log{dir: dir, node: node, logger: logger, flush: flush, closing: make(chan struct{}), pending: governor.NewBudget(maxPending, "the audit log's notes of changes that are being committed")}
	for name := range Streams {
		s := &l.streams[name]
		s.queue, s.closed = make(chan []Event, maxQueued), make(chan struct{})
		s.file = &file{path: filepath.Join(dir, name.String()+".log"), limit: maxFile, flush: flush}
		go l.serve(s)
	}
	l.check(makeFolder(dir))
	l.recordPending()
	return l
}

// Record adds one client's events, which it keeps. Changes are on the disk when it returns, or are counted as left out.
func (l *Log) Record(to Stream, events ...Event) {
	if l == nil || len(events) == 0 {
		return
	}
	if to == Changes {
		l.recordChanges(events)
		return
	}
	s, count := &l.streams[to], uint64(len(events))
	for i := range events {
		l.complete(&events[i])
	}
	if to == Refusals && !l.refusals.admits(source{events[0].Kind, events[0].User}, len(events)) {
		s.file.leftOut.Add(count)
		return
	}
	select {
	case s.queue <- events:
	default:
		s.file.leftOut.Add(count)
	}
}

// recordChanges reports whether they are on the disk. They join no queue: callers take turns at the file, a line at a time.
func (l *Log) recordChanges(events []Event) bool {
	s := &l.streams[Changes]
	for i := range events {
		l.complete(&events[i])
	}
	// A sync that follows a failed one proves nothing of the lines before, so they are written once more.
	for range 2 {
		leftOut := l.LeftOut(Changes)
		if !l.take(s, events) {
			break
		}
		if l.check(s.file.sync()); l.LeftOut(Changes) == leftOut {
			return true
		}
	}
	return false
}

func (l *Log) complete(e *Event) {
	if e.Node = l.node; e.Time.IsZero() {
		e.Time = time.Now().UTC()
	}
	for _, name := range [...]*string{&e.User, &e.Database, &e.Application, &e.Page} {
		*name = Clip(*name, maxName)
	}
	e.Message = Clip(e.Message, maxMessage)
}

// Clip cuts a text short, and marks that.
func Clip(text string, limit int) string {
	if len(text) > limit {
		return text[:limit] + "..."
	}
	return text
}

// LeftOut returns how many of a stream's events have not been written, for a flood or a bad disk.
func (l *Log) LeftOut(of Stream) uint64 { return l.streams[of].file.leftOut.Load() }

// Close writes what is waiting.
func (l *Log) Close() {
	close(l.closing)
	timeout := time.After(diskWait)
	for name := range Streams {
		select {
		case <-l.streams[name].closed:
		case <-timeout:
			return
		}
	}
}

func (l *Log) serve(s *stream) {
	defer close(s.closed)
	defer s.file.close()
	var told uint64
	for ticks := time.Tick(period); ; {
		select {
		case events := <-s.queue:
			l.take(s, events)
		case <-ticks:
			if s == &l.streams[Refusals] {
				l.refusals.reset()
			}
			told = l.tellLeftOut(s, told)
			l.check(s.file.sync())
		case <-l.closing:
			for range len(s.queue) {
				l.take(s, <-s.queue)
			}
			l.tellLeftOut(s, told)
			return
		}
	}
}

func (l *Log) take(s *stream, events []Event) (all bool) {
	all = true
	for i := range events {
		if !l.check(writeLine(s.file, &events[i])) {
			s.file.leftOut.Add(1)
			all = false
		}
	}
	return all
}

// tellLeftOut takes and returns how many missing events the file has been told of.
func (l *Log) tellLeftOut(s *stream, told uint64) uint64 {
	e := Event{Kind: leftOutKind, Count: s.file.leftOut.Load() - told}
	if l.complete(&e); e.Count > 0 && l.check(writeLine(s.file, &e)) {
		told += e.Count
	}
	return told
}

// writeLine makes one call of Write.
func writeLine(w io.Writer, e *Event) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(e)
}

func (l *Log) check(err error) bool {
	if err != nil {
		l.logger.Error("cannot write the audit log, so events are left out; check the node's disk", "error", err)
	}
	return err == nil
}
