package node

import (
	"fmt"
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
	now := time.Now() // All come at one moment, however slow the machine is.
	for range 10_000 {
		r := slog.NewRecord(now, slog.LevelWarn, "a flood", 0)
		r.Add("detail", strings.Repeat("x", 1000))
		_ = logger.With("node", "east-1").Handler().Handle(t.Context(), r)
	}
	logger.Info("other news")
	if out.Len() > 2*logBurst || !strings.Contains(out.String(), "other news") {
		t.Errorf("the log has %d bytes, and ends with %q", out.Len(), out.String()[out.Len()-100:])
	}
	leftOut := fmt.Sprintf("left_out=%d\n", 10_000-strings.Count(out.String(), "a flood"))
	out.Reset()
	_ = logger.Handler().Handle(t.Context(), slog.NewRecord(time.Now().Add(time.Hour), slog.LevelWarn, "a flood", 0))
	if !strings.Contains(out.String(), leftOut) {
		t.Errorf("an hour later it logs %q", &out)
	}
}

func TestOneRolesStatementsCannotFillTheLog(t *testing.T) {
	var out strings.Builder
	handler, now := handlerInto(&out), time.Now()
	log := func(role, statement string) {
		r := slog.NewRecord(now, slog.LevelInfo, "statement", 0)
		r.Add("statement", statement)
		_ = handler.Handle(session.AskToLog(role), r)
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
