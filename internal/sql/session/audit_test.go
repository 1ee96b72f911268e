package session

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/base/audit"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// auditor reads the audit log when it gets its first tag.
type auditor struct {
	listener
	path   string
	logged []byte
}

func (a *auditor) CommandComplete(tag []byte) {
	if string(tag) == "CREATE ROLE" {
		a.logged, _ = os.ReadFile(a.path)
	}
}

func TestChangeIsRecordedBeforeAnyOfItsAnswerIsSent(t *testing.T) {
	dir := t.TempDir()
	log, out := audit.Open(dir, "east-1", slog.New(slog.DiscardHandler)), &auditor{path: filepath.Join(dir, "changes.log")}
	defer log.Close()
	s, err := NewEngine().NewSession(Options{Database: txntest.New(txntest.Options{}), Output: out, Audit: log, Login: Login{User: "tidewater", Trusted: true}})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if s.Query([]byte("CREATE ROLE friend; SELECT 1")); strings.Count(string(out.logged), "CREATE ROLE friend") != 1 {
		t.Errorf("when the client was answered, the log had %q", out.logged)
	}
}

func dropsOfNothing(count string) []byte {
	return []byte(`DO $$ BEGIN FOR i IN 1..` + count + ` LOOP DROP TABLE IF EXISTS "` + strings.Repeat("\x01", 2100) + `"; END LOOP; END $$`)
}

func TestNotesForTheAuditLogAreCounted(t *testing.T) {
	s, out := start(t, txntest.New(txntest.Options{}))
	s.Query(dropsOfNothing("12000"))
	out.expect(t, "54000, I")

	s.Query([]byte("BEGIN"))
	s.Query(dropsOfNothing("100"))
	out.expect(t, "BEGIN, T, DO, T")
	if s.Query([]byte("ROLLBACK")); s.kept.Counted() {
		t.Error("the notes are counted after their transaction")
	}
	exhaust(s, s.engine.kept)
	s.Query([]byte("BEGIN"))
	s.Query(dropsOfNothing("100"))
	out.expect(t, "ROLLBACK, I, BEGIN, T, 53000, E")
}

// neverHears is a session that makes its first attempt, and cannot learn what the adjudicator then did.
type neverHears struct{ txn.Session }

func (s neverHears) Run(ctx context.Context, opts txn.Options, program []byte, attempt txn.Attempt) ([]byte, error) {
	_, _ = s.Session.Run(ctx, opts, program, attempt)
	return nil, pgerr.New(pgerr.CompletionUnknown, "cut off")
}

// The table may have been made since the gateway's snapshot, and the rerun then drops it.
func TestChangeThatOnlyARerunCanHaveMadeIsInDoubt(t *testing.T) {
	dir := t.TempDir()
	log := audit.Open(dir, "east-1", slog.New(slog.DiscardHandler))
	defer log.Close()
	s, out := start(t, txntest.New(txntest.Options{}))
	s.audit = log
	s.Query([]byte("DROP TABLE absent"))
	out.expect(t, "42P01, I")
	s.txn = neverHears{s.txn}
	s.Query([]byte("DROP TABLE recent"))
	out.expect(t, "40003, I")
	logged, _ := os.ReadFile(filepath.Join(dir, "changes.log"))
	if text := string(logged); !strings.Contains(text, inDoubt) || !strings.Contains(text, "DROP TABLE recent") || strings.Contains(text, "absent") {
		t.Errorf("the log has %q", text)
	}
}

// TRUNCATE ONLY changes nothing while its table is empty, but a rerun may find a row.
func TestNeedlessTruncateIsInDoubt(t *testing.T) {
	dir := t.TempDir()
	log := audit.Open(dir, "east-1", slog.New(slog.DiscardHandler))
	defer log.Close()
	s, out := start(t, txntest.New(txntest.Options{}))
	s.Query([]byte("CREATE TABLE answered (k int); CREATE TABLE unanswered (k int)"))
	out.expect(t, "CREATE TABLE, CREATE TABLE, I")
	s.audit = log
	s.Query([]byte("TRUNCATE ONLY answered"))
	out.expect(t, "TRUNCATE TABLE, I")
	s.txn = neverHears{s.txn}
	s.Query([]byte("TRUNCATE ONLY unanswered; TRUNCATE answered"))
	out.expect(t, "40003, I")
	logged, _ := os.ReadFile(filepath.Join(dir, "changes.log"))
	if text := string(logged); strings.Count(text, inDoubt) != 2 || !strings.Contains(text, "ONLY unanswered") || strings.Contains(text, "ONLY answered") {
		t.Errorf("the log has %q", text)
	}
}
