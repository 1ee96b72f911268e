package audit

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func read(t *testing.T, path string) (events []Event) {
	text, err := os.ReadFile(path)
	for line := range bytes.Lines(text) {
		events = append(events, Event{})
		if err = json.Unmarshal(line, &events[len(events)-1]); err != nil {
			break
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return events
}

func TestAFloodOfRefusalsIsBoundedAndCounted(t *testing.T) {
	const flood, forged = 100_000, "ann\"}\n{\"event\":\"login\""
	dir, began := t.TempDir(), time.Now()
	l := Open(dir, "east-1", slog.New(slog.DiscardHandler))
	for range flood {
		l.Record(Refusals, Event{Kind: "refusal", Client: Client{User: forged}})
	}
	l.Record(Changes, Event{Kind: "change"})
	if got := read(t, filepath.Join(dir, "changes.log")); len(got) != 1 {
		t.Errorf("the changes are %v", got)
	}
	l.Close()
	var written, counted uint64
	for _, e := range read(t, filepath.Join(dir, "refusals.log")) {
		if counted += e.Count; e.User == forged {
			written++
		}
	}
	if most := refusalsPerPeriod * uint64(1+time.Since(began)/period); written == 0 || written > most || written+counted != flood || counted != l.LeftOut(Refusals) {
		t.Errorf("%d were written, and %d counted", written, counted)
	}
}

func TestWhatCannotBeWrittenIsCountedOnceItCan(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "gone", "audit")
	l := Open(dir, "east-1", slog.New(slog.DiscardHandler))
	l.Record(Changes, Event{Kind: "change"}, Event{Kind: "change"})
	for l.LeftOut(Changes) < 2 {
		time.Sleep(time.Millisecond)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	l.Close()
	<-l.streams[Changes].closed
	if got := read(t, filepath.Join(dir, "changes.log")); len(got) != 1 || got[0].Count != 2 {
		t.Errorf("the file has %v", got)
	}
}

func TestAFileIsBoundedAndMendsATornLine(t *testing.T) {
	f := &file{path: filepath.Join(t.TempDir(), "log"), limit: 8}
	for _, line := range []string{"the oldest\n", "torn", "whole\n", "new\n"} {
		if _, err := f.Write([]byte(line)); err != nil {
			t.Fatal(err)
		}
		if line == "torn" {
			f.close()
		}
	}
	f.close()
	for path, want := range map[string]string{f.path + ".1": "torn\nwhole\n", f.path: "new\n"} {
		if got, err := os.ReadFile(path); string(got) != want {
			t.Errorf("%s has %q, want %q (%v)", path, got, want, err)
		}
	}
}
