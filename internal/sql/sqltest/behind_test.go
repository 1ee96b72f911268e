package sqltest

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/server/pgwire"
	"tidewater/internal/sql/session"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// restarted is a node that can read its own copy, but take no fresh snapshot, while it is behind.
type restarted struct {
	txn.Database
	behind atomic.Bool
}

type catchingUp struct{ txn.Session }

var errCatchingUp = pgerr.New(pgerr.CannotServe, "catching up")

func (catchingUp) Begin(context.Context, txn.Options) (txn.Open, error) { return nil, errCatchingUp }

func (r *restarted) NewSession() txn.Session {
	if r.behind.Load() {
		return catchingUp{r.Database.NewSession()}
	}
	return r.Database.NewSession()
}

func (r *restarted) Behind() error {
	if r.behind.Load() {
		return errCatchingUp
	}
	return nil
}

func TestNodeThatIsBehindBelievesNoPasswordOfItsCatalog(t *testing.T) {
	t.Parallel()
	db := &restarted{Database: txntest.New(txntest.Options{})}
	opts := pgwire.Options{Engine: session.NewEngine(), Database: db, Passwords: []string{"x"}}
	s := server{t, serveAs(t, opts)}
	as := func(user string) *pgconn.Config {
		config := s.config(user, "tidewater")
		config.Password = "x"
		return config
	}
	dial(t, as("tidewater")).must("CREATE USER app SUPERUSER PASSWORD 'x'")
	dial(t, as("app"))

	db.behind.Store(true)
	dial(t, as("tidewater"))
	_, err := pgconn.ConnectConfig(t.Context(), as("app"))
	wantCode(t, err, "57P03")
	if err := pgwire.NewServer(opts).Authorize(t.Context(), "app", "x", pgwire.ForPages); err != errCatchingUp {
		t.Errorf("an HTTP page gave %v", err)
	}

	// The alert for a node that never catches up needs that node's own figures.
	if err := pgwire.NewServer(opts).Authorize(t.Context(), "app", "x", pgwire.ForFigures); err != nil {
		t.Errorf("the figures gave %v", err)
	}
	if pgwire.NewServer(opts).Authorize(t.Context(), "app", "wrong", pgwire.ForFigures) == nil {
		t.Error("a wrong password got the figures")
	}
}
