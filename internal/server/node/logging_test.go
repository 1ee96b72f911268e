package node

import (
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestOneMessageCannotFillTheLog(t *testing.T) {
	var out strings.Builder
	logger := NewLogger(&out, slog.LevelInfo)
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
