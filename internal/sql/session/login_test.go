package session

import (
	"context"
	"errors"
	"testing"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// cutOffSite can take no fresh snapshot.
type cutOffSite struct{ txn.Database }

type cutOffSession struct{ txn.Session }

func (c cutOffSite) NewSession() txn.Session { return cutOffSession{c.Database.NewSession()} }

func (cutOffSession) Begin(context.Context, txn.Options) (txn.Open, error) {
	return nil, pgerr.New(pgerr.CannotServe, "cut off")
}

func TestNoConnectionWorksWithoutItsStoredSettings(t *testing.T) {
	const readOnly = "ALTER DATABASE tidewater SET default_transaction_read_only = on"
	for _, c := range []struct {
		user, change string
		cutOff       bool
		want         string
	}{
		{"tidewater", readOnly, false, "25006, I"},
		{"anybody", readOnly, false, "25006, I"},
		{"tidewater", readOnly, true, "57P01, I"},
		{"gate", "CREATE USER gate", true, "57P01, I"},
		{"tidewater", "CREATE USER gate", true, "INSERT 0 1, I"},
	} {
		db := txntest.New(txntest.Options{})
		far, _ := start(t, db)
		var atLogin txn.Database = &laggingSite{Database: db, heard: far.last.Commit}
		if far.Query([]byte(c.change)); c.cutOff {
			atLogin = cutOffSite{atLogin}
		}
		e, out := NewEngine(), new(listener)
		account, err := e.Account(t.Context(), atLogin, c.user, "tidewater", true)
		if err != nil {
			t.Fatal(err)
		}
		s, err := e.NewSession(Options{Database: db, Output: out, Login: account.Login})
		if err != nil {
			t.Fatal(err)
		}
		s.Query([]byte("INSERT INTO t DEFAULT VALUES"))
		if got, ends := out.take(), s.Attend() != nil; got != c.want || ends != (c.want == "57P01, I") {
			t.Errorf("%+v: got %s, and the connection ends: %v", c, got, ends)
		}
		s.Close()
	}
}

// A site that is cut off has no fresh snapshot for a read. A write must not run with the settings that an old one shows.
func TestProvisionalLoginIsCheckedAsFreshlyAsItsStatementRuns(t *testing.T) {
	for request, want := range map[string]string{
		"TABLE t": "SELECT 0, I", "EXPLAIN TABLE t": "EXPLAIN, I", "COPY t TO STDOUT": "COPY 0, I", "SELECT put()": "57P01, I",
	} {
		db := txntest.New(txntest.Options{})
		far, _ := start(t, db)
		far.Query([]byte("CREATE FUNCTION put() RETURNS void LANGUAGE sql AS 'INSERT INTO t DEFAULT VALUES'; ALTER DATABASE tidewater SET tidewater.max_staleness = '5s'"))
		site := &laggingSite{Database: db, heard: far.last.Commit}
		far.Query([]byte("ALTER DATABASE tidewater SET default_transaction_read_only = on"))
		if got := afterCutOffLogin(t, site, "tidewater", request); got != want {
			t.Errorf("%s gave %s, want %s", request, got, want)
		}
	}
}

func TestProvisionalLoginEndsIfItWouldHaveBeenRefused(t *testing.T) {
	for change, want := range map[string]string{
		"ALTER ROLE gate PASSWORD 'new'": "57P01, I", "ALTER ROLE gate NOLOGIN": "57P01, I",
		"REVOKE CONNECT ON DATABASE tidewater FROM PUBLIC": "57P01, I", "CREATE USER other": "SELECT 0, I",
	} {
		db := txntest.New(txntest.Options{})
		far, _ := start(t, db)
		far.Query([]byte("CREATE USER gate PASSWORD 'old'; GRANT SELECT ON t TO gate"))
		site := &laggingSite{Database: db, heard: far.last.Commit}
		far.Query([]byte(change))
		if got := afterCutOffLogin(t, site, "gate", "TABLE t"); got != want {
			t.Errorf("after %s: got %s, want %s", change, got, want)
		}
	}
}

// afterCutOffLogin returns the answer to a request that is sent once the site is back in touch.
func afterCutOffLogin(t *testing.T, site txn.Database, user, request string) string {
	e, out := NewEngine(), new(listener)
	account, err := e.Account(t.Context(), cutOffSite{site}, user, "tidewater", true)
	if err != nil {
		t.Fatal(err)
	}
	s, err := e.NewSession(Options{Database: site, Output: out, Login: account.Login})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	s.Query([]byte(request))
	return out.take()
}

func TestOldPasswordIsRefusedAsSoonAsItsSiteIsCutOff(t *testing.T) {
	db := txntest.New(txntest.Options{})
	far, _ := start(t, db)
	far.Query([]byte("CREATE USER gate PASSWORD 'old'"))
	old, err := NewEngine().Account(t.Context(), db, "gate", "tidewater", true)
	if err != nil || old.Verifier == "" {
		t.Fatalf("got %+v and %v", old, err)
	}
	site := cutOffSite{&laggingSite{Database: db, heard: far.last.Commit}}
	far.Query([]byte("ALTER ROLE gate PASSWORD 'new'"))
	var evidence error
	if now, err := NewEngine().Account(t.Context(), site, "gate", "tidewater", true); err == nil && now.Refusal == nil && now.Verifier == old.Verifier {
		evidence = errors.New("a login goes by the old password")
	}
	knownbug.Always(t, "old-rights-outlast-the-start-of-a-cut", evidence)
}
