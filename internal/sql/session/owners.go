package session

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/sched"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/notify"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// owners implements engine.Owners with sessions that no client has. Each is as if a table's owner had logged in, so that the table's
// functions find the settings and names that they usually do, and never have the superuser as their session_user.
type owners struct {
	engine  *Engine
	db      txn.Database
	runners map[standIn]*runner
	// now is that of all the runners, so that they can agree.
	now int64
}

type standIn struct {
	owner   string
	in      catalog.Namespace
	catalog *catalog.Catalog
	locale  engine.Locale
}

func (o *owners) login(c *catalog.Catalog, t *catalog.Table, locale engine.Locale, out Output) (*Session, error) {
	d := c.Database(t.Database)
	login := accountOf(c, t.Owner, d.Name).Login
	login.Database, login.DatabaseName, login.CharacterType = d.OID, d.Name, d.CharacterType() // The role need not be one that may log in.
	login.Settings = slices.DeleteFunc(c.SettingsFor(d.OID, t.Owner), func(s catalog.Setting) bool { return s.Name == "role" })
	scope := engine.Scope{Database: d.OID, SearchPath: engine.DefaultScope.SearchPath}
	for _, s := range login.Settings {
		if s.Name == "search_path" {
			scope.SearchPath = s.Value
		}
	}
	// A table's writers most likely have its schema in their path.
	if usual := o.engine.sql.Latest().With(c).In(scope, t.Owner).SearchPath(false); !slices.Contains(usual, t.Schema) && !t.Temporary() {
		scope.SearchPath = builtin.QuoteIdentifier(t.Schema) + ", " + scope.SearchPath
	}
	parameters := map[string]string{
		"application_name": "tidewater upgrade", "search_path": scope.SearchPath, "default_transaction_read_only": "off",
		"statement_timeout": "0", "lock_timeout": "0",
	}
	switch locale {
	case engine.FarEast:
		parameters["timezone"], parameters["intervalstyle"] = "14.25", "iso_8601"
	case engine.FarWest:
		parameters["timezone"], parameters["intervalstyle"] = "-12.25", "postgres"
	}
	s, err := o.engine.NewSession(Options{Database: o.db, Output: out, Login: login, Parameters: parameters})
	if err == nil {
		s.standsIn = true
	}
	return s, err
}

// Executor implements engine.Owners.
func (o *owners) Executor(tx txn.Tx, c *catalog.Catalog, t *catalog.Table, locale engine.Locale) (*engine.Executor, error) {
	who := standIn{t.Owner, t.Namespace, c, locale}
	if r := o.runners[who]; r != nil {
		return r.x, nil
	}
	s, err := o.login(c, t, locale, new(unheard))
	if err != nil {
		return nil, err
	}
	r, reading := s.takeRunner(), s.newOp(opExecute, new(statement))
	if reading.readOnly = true; o.runners == nil {
		o.runners, o.now = map[standIn]*runner{}, o.db.TimeOfDay()
	}
	o.runners[who] = r
	return r.x, r.begin(tx, &program{ops: []op{reading}, now: o.now}, nil)
}

// Release implements engine.Owners.
func (o *owners) Release() {
	for _, r := range o.runners {
		s := r.session
		r.release(&o.engine.runners)
		s.Close()
	}
	o.runners = nil
}

// Reindex implements engine.Owners.
func (o *owners) Reindex(ctx context.Context, c *catalog.Catalog, t *catalog.Table, index *catalog.Index) error {
	out := new(unheard)
	s, err := o.login(c, t, engine.OwnersLocale, out)
	if err != nil {
		return err
	}
	defer s.Close()
	ctx, done := context.WithCancel(ctx)
	defer done()
	longest := engine.LongestStall
	o.engine.env.Go(func() { s.abandonIfStalled(ctx, longest) })
	s.Query(fmt.Appendf(nil, "REINDEX INDEX %s.%s", builtin.QuoteIdentifier(t.Schema), builtin.QuoteIdentifier(index.Name)))
	return out.err
}

// abandonIfStalled also does so once ctx has ended. A statement_timeout would not do, since a large table may rightly take hours.
func (s *Session) abandonIfStalled(ctx context.Context, longest time.Duration) {
	for {
		before := s.monitored.Meter.Reading()
		if sched.Sleep(ctx, s.engine.env, longest); ctx.Err() != nil || s.monitored.Meter.Reading() == before {
			s.Abandon()
			return
		}
	}
}

// unheard is an Output that keeps only the last error.
type unheard struct{ err error }

// These implement Output.
func (u *unheard) Error(err *pgerr.Error)                { u.err = err }
func (*unheard) Signal(Signal)                           {}
func (*unheard) ParameterDescription([]types.Type)       {}
func (*unheard) RowDescription([]engine.Column, Formats) {}
func (*unheard) DataRow(Row)                             {}
func (*unheard) CommandComplete([]byte)                  {}
func (*unheard) CopyResponse(bool, bool, int)            {}
func (*unheard) CopyData([]byte)                         {}
func (*unheard) Notice(string, *pgerr.Error)             {}
func (*unheard) ParameterStatus(string, string)          {}
func (*unheard) Notification(*notify.Notification)       {}
func (*unheard) Ready(byte)                              {}
