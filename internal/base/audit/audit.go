// Package audit writes a node's record of who logged in, who was refused, and what was changed.
//
// Each of the three has files of its own, so that no flood of one pushes out another's. A line is a JSON object,
// so nothing that a user writes can pass for another field or line. See journal/audit-log.md.
package audit

import (
	"encoding/json"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"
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
	// maxQueued calls of Record may wait for the disk, in each stream. All the clients of a failed node log in at once.
	maxQueued = 16 << 10
	// A file is synced each period, and is told then how many events were left out.
	period = time.Second
	// Anybody can cause a refusal, so only so many are written in a period.
	refusalsPerPeriod = 100
	// diskWait is how long a bad disk may keep a client that has made a change, or a node that is ending.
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
	streams   [Streams]stream
	closing   chan struct{}
}

type stream struct {
	queue chan entry
	// recent counts the events of this period, and leftOut all that were not written.
	recent, leftOut atomic.Uint64
	closed          chan struct{}
}

type entry struct {
	events []Event
	// written, if not nil, is closed when they have been.
	written chan struct{}
}

// Open starts a node's log in a folder.
func Open(dir, node string, logger *slog.Logger) *Log {
	l := &Log{dir: dir, node: node, logger: logger, closing: make(chan struct{})}
	for name := range Streams {
		s := &l.streams[name]
		s.queue, s.closed = make(chan entry, maxQueued), make(chan struct{})
		go l.serve(s, &file{path: filepath.Join(dir, name.String()+".log"), limit: maxFile})
	}
	l.check(makeFolder(dir))
	l.recordPending()
	return l
}

// Record adds events, which it keeps. For Changes it waits until the file has them, so that whoever is told of a
// change can find it, even if the process is then killed.
func (l *Log) Record(to Stream, events ...Event) {
	if l == nil || len(events) == 0 {
		return
	}
	s, e, count := &l.streams[to], entry{events: events}, uint64(len(events))
	if to == Refusals && s.recent.Add(count) > refusalsPerPeriod {
		s.leftOut.Add(count)
		return
	}
	for i := range events {
		l.complete(&events[i])
	}
	if to == Changes {
		e.written = make(chan struct{})
	}
	select {
	case s.queue <- e:
	default:
		s.leftOut.Add(count)
		return
	}
	if e.written != nil {
		awaitDisk(e.written)
	}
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
func (l *Log) LeftOut(of Stream) uint64 { return l.streams[of].leftOut.Load() }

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

func (l *Log) serve(s *stream, f *file) {
	defer close(s.closed)
	defer f.close()
	var told uint64
	for ticks := time.Tick(period); ; {
		select {
		case e := <-s.queue:
			l.take(s, f, e)
		case <-ticks:
			s.recent.Store(0)
			told = l.tellLeftOut(s, f, told)
			l.check(f.sync())
		case <-l.closing:
			for range len(s.queue) {
				l.take(s, f, <-s.queue)
			}
			l.tellLeftOut(s, f, told)
			return
		}
	}
}

func (l *Log) take(s *stream, f *file, e entry) {
	for i := range e.events {
		if !l.write(f, &e.events[i]) {
			s.leftOut.Add(1)
		}
	}
	if e.written != nil {
		close(e.written)
	}
}

// tellLeftOut takes and returns how many missing events the file has been told of.
func (l *Log) tellLeftOut(s *stream, f *file, told uint64) uint64 {
	e := Event{Kind: leftOutKind, Count: s.leftOut.Load() - told}
	if l.complete(&e); e.Count > 0 && l.write(f, &e) {
		told += e.Count
	}
	return told
}

func (l *Log) write(f *file, e *Event) bool {
	encoder := json.NewEncoder(f)
	encoder.SetEscapeHTML(false)
	return l.check(encoder.Encode(e))
}

func (l *Log) check(err error) bool {
	if err != nil {
		l.logger.Error("cannot write the audit log, so events are left out; check the node's disk", "error", err)
	}
	return err == nil
}
