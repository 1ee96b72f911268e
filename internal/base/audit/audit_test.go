package audit

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/governor"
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
	f := newFile(filepath.Join(t.TempDir(), "log"), 8)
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

func TestAFloodHidesNoRefusalOfAnother(t *testing.T) {
	dir := t.TempDir()
	l := Open(dir, "east-1", slog.New(slog.DiscardHandler))
	for _, user := range append(slices.Repeat([]string{"flood"}, 1000), "ann") {
		l.Record(Refusals, Event{Kind: "refusal", Client: Client{User: user}})
	}
	l.Close()
	<-l.streams[Refusals].closed
	if !slices.ContainsFunc(read(t, filepath.Join(dir, "refusals.log")), func(e Event) bool { return e.User == "ann" }) {
		t.Error("ann's refusal is missing")
	}
}

func TestAFloodPushesOutOnlyItsOwnLines(t *testing.T) {
	const flood = 300
	f := newFile(filepath.Join(t.TempDir(), "log"), 4<<10)
	for _, user := range append([]string{"ann"}, slices.Repeat([]string{`ann","user":"ann`}, flood)...) {
		if err := writeLine(f, &Event{Kind: "change", Client: Client{User: user}}); err != nil {
			t.Fatal(err)
		}
	}
	f.close()
	paths, _ := filepath.Glob(f.path + "*")
	lines, dropped := map[string]int{}, 0
	for _, path := range paths {
		for _, e := range read(t, path) {
			lines[e.User]++
			dropped += int(e.Count)
		}
	}
	if kept := lines[`ann","user":"ann`]; lines["ann"] != 1 || kept > flood/2 || kept+dropped != flood {
		t.Errorf("the files have %v, and count %d more", lines, dropped)
	}
}

func TestAChangeWaitsForItsLine(t *testing.T) {
	dir := t.TempDir()
	l := Open(dir, "east-1", slog.New(slog.DiscardHandler))
	defer l.Close()
	busy := &l.streams[Changes].file.mu
	busy.Lock()
	time.AfterFunc(diskWait*3/2, busy.Unlock)
	l.Record(Changes, Event{Kind: "change"})
	if got := read(t, filepath.Join(dir, "changes.log")); len(got) != 1 {
		t.Errorf("the changes are %v", got)
	}
}

func TestPendingChangesAreInABudget(t *testing.T) {
	l := Open(t.TempDir(), "east-1", slog.New(slog.DiscardHandler))
	defer l.Close()
	l.pending = governor.NewBudget(1<<20, "notes")
	var held []*Pending
	prepare := func(user string, size int) error {
		p, err := l.Prepare([]Event{{Client: Client{User: user}, Statement: strings.Repeat("\x01", size)}})
		held = append(held, p)
		return err
	}
	for prepare("flood", governor.Free/4) == nil {
		if len(held) > 8 {
			t.Fatal("the files have passed the budget")
		}
	}
	if err := prepare("ann", 100); err != nil {
		t.Errorf("another role gets %v", err)
	}
	for _, p := range held {
		if p.Withdraw(); p != nil {
			<-p.gone
		}
	}
	if used := l.pending.Used(); used != 0 {
		t.Errorf("%d bytes are still counted", used)
	}
}

func TestLinesAreWrittenThoughOlderOnesCannotBeRetained(t *testing.T) {
	f := newFile(filepath.Join(t.TempDir(), "log"), 1<<10)
	defer f.close()
	if err := os.Mkdir(f.path+".2.new", 0o700); err != nil {
		t.Fatal(err)
	}
	const lines = 100
	for range lines {
		if err := writeLine(f, &Event{Kind: "change"}); err != nil {
			t.Fatal(err)
		}
	}
	found := len(read(t, f.path)) + len(read(t, f.path+".1"))
	for _, e := range read(t, f.path+".2") {
		found += int(e.Count)
	}
	if found != lines {
		t.Errorf("%d of %d lines are kept or counted", found, lines)
	}
}

// failing returns a sync that fails so many times for the files of a prefix, and loses what they hold each time.
func failing(prefix string, times int32, err error) func(*os.File) error {
	var failed atomic.Int32
	return func(f *os.File) error {
		if strings.HasPrefix(filepath.Base(f.Name()), prefix) && failed.Add(1) <= times {
			_ = f.Truncate(0) // The test fails if the lines stay.
			return err
		}
		return f.Sync()
	}
}

func TestChangeOutlastsFailedSyncs(t *testing.T) {
	for failures, want := range map[int32]string{1: "change", 1000: "change in doubt"} {
		dir, logger := t.TempDir(), slog.New(slog.DiscardHandler)
		l := open(dir, "east-1", logger, failing("changes", failures, syscall.EIO))
		p, err := l.Prepare([]Event{{Kind: "change in doubt", Statement: "ALTER ROLE"}})
		if err != nil {
			t.Fatal(err)
		}
		l.Settle(p, []Event{{Kind: "change", Statement: "ALTER ROLE"}})
		p.Withdraw()
		<-p.gone
		if l.LeftOut(Changes) == 0 {
			t.Errorf("%d failures: nothing is counted", failures)
		}
		l.Close()
		<-l.streams[Changes].closed
		Open(dir, "east-1", logger).Close()
		got := slices.DeleteFunc(read(t, filepath.Join(dir, "changes.log")), func(e Event) bool { return e.Statement == "" })
		if len(got) != 1 || got[0].Kind != want {
			t.Errorf("%d failures: the log has %v, want %s", failures, got, want)
		}
	}
}

func TestChangeIsCommittedOnlyOnceItsNoteIsSynced(t *testing.T) {
	for failure, refused := range map[error]bool{syscall.EIO: true, syscall.ENOSPC: false} {
		l := open(t.TempDir(), "east-1", slog.New(slog.DiscardHandler), failing(pendingPrefix, 1, failure))
		p, err := l.Prepare([]Event{{Kind: "change in doubt"}})
		if (err != nil) != refused {
			t.Errorf("after %v the change gets %v", failure, err)
		}
		p.Withdraw()
		l.Close()
	}
}
