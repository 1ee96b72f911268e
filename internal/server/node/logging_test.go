package node

import (
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"tidewater/internal/sql/session"
)

// handlerInto writes straight to out. A logOutput stops waiting after logTimeout, and may still be writing when a test reads.
func handlerInto(out *strings.Builder) slog.Handler {
	handler := NewLogger(out, slog.LevelInfo).Handler().(limitedHandler)
	handler.limit.out = out
	return handler
}

func TestOneMessageCannotFillTheLog(t *testing.T) {
	var out strings.Builder
	logger := slog.New(handlerInto(&out))
	for range 10_000 {
		logger.With("node", "east-1").Warn("a flood", "detail", strings.Repeat("x", 1000))
	}
	logger.Info("other news")
	if out.Len() > 2*logBurst || !strings.Contains(out.String(), "other news") {
		t.Errorf("the log has %d bytes, and ends with %q", out.Len(), out.String()[out.Len()-100:])
	}
	out.Reset()
	_ = logger.Handler().Handle(t.Context(), slog.NewRecord(time.Now().Add(time.Hour), slog.LevelWarn, "a flood", 0))
	if !strings.Contains(out.String(), "left_out=9") {
		t.Errorf("an hour later it logs %q", &out)
	}
}

func TestOneRolesStatementsCannotFillTheLog(t *testing.T) {
	var out strings.Builder
	handler, now := handlerInto(&out), time.Now()
	log := func(role, statement string) {
		r := slog.NewRecord(now, slog.LevelInfo, "statement", 0)
		r.Add("statement", statement)
		_ = handler.Handle(session.AskToLog(session.Asked{Role: role}), r)
	}
	for range 1000 {
		log("flood", strings.Repeat("x", askedBurst/500))
	}
	log("clerk", "DROP TABLE")
	now = now.Add(time.Minute)
	log("flood", "later")
	if end := out.String()[out.Len()-300:]; out.Len() > askedBurst*11/10 || !strings.Contains(end, "DROP TABLE") || !strings.Contains(end, "left_out=500") {
		t.Errorf("the log has %d bytes, and ends with %q", out.Len(), end)
	}
}

func TestLineThatWaitsIsNeverDropped(t *testing.T) {
	line, now := session.AskToLog(session.Asked{Role: "flood", Waits: true}), time.Now()
	taken := func(handler slog.Handler, size int) (lines int) {
		for lines < 2*maxQueuedLines && handler.Handle(line, slog.NewRecord(now, slog.LevelInfo, strings.Repeat("x", size), 0)) == nil {
			lines++
		}
		return lines
	}
	var out strings.Builder
	if lines := taken(handlerInto(&out), askedBurst/100); lines != strings.Count(out.String(), "\n") || out.Len() > askedBurst*11/10 {
		t.Errorf("%d lines were taken, and the log has %d, of %d bytes", lines, strings.Count(out.String(), "\n"), out.Len())
	}
	unread, stuck := io.Pipe()
	defer unread.Close()
	if lines := taken(NewLogger(stuck, slog.LevelInfo).Handler(), 1); lines > maxQueuedLines {
		t.Errorf("a log that is stuck took %d lines, and has room for %d", lines, maxQueuedLines)
	}
}
