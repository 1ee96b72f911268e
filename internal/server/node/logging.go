package node

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"tidewater/internal/sql/session"
)

const (
	// Each message may take logBurst bytes of the log at once, and then logRate a second. Beyond maxLogMessages
	// different ones, the rest share one allowance.
	logBurst, logRate = 128 << 10, 128
	maxLogMessages    = 1 << 10
	// What a superuser has asked to see of a role gets more. Each role has its own allowance, so that none can hide another's lines.
	askedBurst, askedRate = 32 << 20, 256 << 10
)

// NewLogger returns a logger that no flood of one message, such as a client can cause, makes fill a disk. The
// next line that is written of a message says how many were left out.
func NewLogger(out io.Writer, level slog.Leveler) *slog.Logger {
	output := newLogOutput(out)
	limit := &logLimit{out: output, isBackedUp: output.isBackedUp, allowances: map[string]*logAllowance{}}
	return slog.New(limitedHandler{slog.NewTextHandler(limit, &slog.HandlerOptions{Level: level}), limit})
}

type limitedHandler struct {
	slog.Handler
	limit *logLimit
}

// logLimit is the writer of a limitedHandler, and of all that are derived from it.
type logLimit struct {
	out        io.Writer
	isBackedUp func() bool

	// mu is held while a record is written, which is charged to current.
	mu         sync.Mutex
	allowances map[string]*logAllowance
	current    *logAllowance
}

type logAllowance struct {
	// spent is in bytes, as of at.
	spent   float64
	at      time.Time
	leftOut int
}

func (h limitedHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return limitedHandler{h.Handler.WithAttrs(attrs), h.limit}
}

func (h limitedHandler) WithGroup(name string) slog.Handler {
	return limitedHandler{h.Handler.WithGroup(name), h.limit}
}

func (h limitedHandler) Handle(ctx context.Context, r slog.Record) error {
	l := h.limit
	l.mu.Lock()
	defer l.mu.Unlock()
	name, burst, rate := r.Message, float64(logBurst), float64(logRate)
	asked, isAsked := session.AskedToLog(ctx)
	if isAsked {
		name, burst, rate = "\x00"+asked.Role, askedBurst, askedRate
	}
	a := l.allowanceOf(name)
	a.spent, a.at = max(0, a.spent-rate*max(0, r.Time.Sub(a.at).Seconds())), r.Time
	// An operator who has asked for debugging wants every line.
	overdrawn := a.spent > burst && !h.Enabled(ctx, slog.LevelDebug)
	if asked.Waits && (overdrawn || l.isBackedUp()) {
		return session.ErrLogIsFull
	}
	if overdrawn {
		a.leftOut++
		return nil
	}
	if a.leftOut > 0 {
		r = r.Clone()
		r.Add("left_out", a.leftOut)
	}
	l.current, a.leftOut = a, 0
	return h.Handler.Handle(ctx, r)
}

func (l *logLimit) allowanceOf(message string) *logAllowance {
	if l.allowances[message] == nil && len(l.allowances) >= maxLogMessages {
		message = ""
	}
	if l.allowances[message] == nil {
		l.allowances[message] = new(logAllowance)
	}
	return l.allowances[message]
}

func (l *logLimit) Write(line []byte) (int, error) {
	l.current.spent += float64(len(line))
	return l.out.Write(line)
}
