package sqltest

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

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

// cutOff is a node that has heard nothing from the other sites for age, if that is not 0.
type cutOff struct {
	txn.Database
	age atomic.Int64
}

type cutOffSession struct {
	txn.Session
	node *cutOff
}

func (c *cutOff) Age() time.Duration      { return time.Duration(c.age.Load()) }
func (c *cutOff) NewSession() txn.Session { return cutOffSession{c.Database.NewSession(), c} }

func (s cutOffSession) Begin(ctx context.Context, opts txn.Options) (txn.Open, error) {
	if opts.MaxStaleness < s.node.Age() {
		return nil, pgerr.New(pgerr.CannotServe, "cut off")
	}
	return s.Session.Begin(ctx, opts)
}

func TestOldPasswordIsRefusedAtASiteThatIsCutOff(t *testing.T) {
	t.Parallel()
	db := &cutOff{Database: txntest.New(txntest.Options{})}
	opts := pgwire.Options{Engine: session.NewEngine(), Database: db, Passwords: []string{"x"}}
	s := server{t, serveAs(t, opts)}
	as := func(user string) *pgconn.Config {
		config := s.config(user, "tidewater")
		config.Password, config.RuntimeParams["tidewater.max_staleness"] = "x", "1h"
		return config
	}
	admin := dial(t, as("tidewater"))
	admin.must(`CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE USER app SUPERUSER PASSWORD 'x'; CREATE USER clerk PASSWORD 'x';
		CREATE USER kiosk SUPERUSER PASSWORD 'x'; ALTER ROLE kiosk SET tidewater.max_rights_age = '1h'`)
	app := dial(t, as("app"))
	dial(t, as("clerk")).gives("SET tidewater.max_rights_age = 0", "ERROR 42501")

	db.age.Store(int64(29 * time.Second))
	app.gives("TABLE t", "| 1 |")
	dial(t, as("app")).gives("TABLE t", "| 1 |")

	open := dial(t, as("app"))
	open.must("BEGIN")

	db.age.Store(int64(31 * time.Second))
	open.gives("SET tidewater.max_rights_age = 0", "ERROR 42501")
	for _, sql := range []string{"TABLE t", "SET tidewater.max_rights_age = 0", "SELECT tidewater.status()"} {
		app.gives(sql, "ERROR 57P03")
	}
	for _, user := range []string{"app", "nobody"} {
		_, err := pgconn.ConnectConfig(t.Context(), as(user))
		wantCode(t, err, "57P03")
		if err := pgwire.NewServer(opts).Authorize(t.Context(), user, "x", pgwire.ForFigures); err == nil || pgerr.From(err).Code != pgerr.CannotServe {
			t.Errorf("the figures gave %s %v", user, err)
		}
	}
	admin.gives("TABLE t", "| 1 |")
	dial(t, as("kiosk")).gives("TABLE t", "| 1 |")
}
