package session

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/ddl"
	"tidewater/internal/sql/engine"
	"tidewater/internal/txn"
)

// freshLoginWait is how long a login waits for a fresh catalog, before it makes do with the site's own.
const freshLoginWait = time.Second

// Login is who a client has proved to be.
type Login struct {
	User string
	// UserOID is that of its role, if it has one. Database is the OID of the one that it asked for.
	UserOID, Database uint32
	// CharacterType is the database's LC_CTYPE, if that is known.
	DatabaseName, CharacterType string
	// Trusted makes the user a superuser for as long as no role has its name.
	Trusted     bool
	Superuser   bool
	Replication bool
	// Monitor is the privilege to see a node's status, which is settled at login, since a node must be
	// able to show its status when it cannot read the catalog.
	Monitor bool
	// Settings are those of its role and its database.
	Settings []catalog.Setting
	// Verifier is the encoded password, or "".
	Verifier string
	// Provisional says that all this is from a catalog that may be old, or from none.
	Provisional bool
}

// Account is what the catalog says of a user.
type Account struct {
	Login
	// Refusal says why the user may not connect, even with the right password.
	Refusal error
}

// Account looks a user and a database up. One who is no role is Trusted, if the caller lets it in at all.
// With fresh set, what has just been changed at another site counts, or else the login is Provisional.
func (e *Engine) Account(ctx context.Context, db txn.Database, user, database string, fresh bool) (Account, error) {
	account := accountOf(catalog.Empty(), user, database)
	read := func(tx txn.Tx) error {
		schema, err := e.sql.SchemaOf(tx)
		if err == nil {
			account = accountOf(schema.Catalog, user, database)
			e.janitor.sweep(e, db, schema.Catalog)
		}
		return err
	}
	// An operator must get in at a node that can read nothing, and without a wait.
	isOperator := user == catalog.Founder && database == catalog.DefaultDatabase
	if isOperator && db.Stalled() != nil {
		fresh = false
	}
	if fresh && readFresh(ctx, db, read) == nil {
		return account, nil
	}
	var err error
	if isOperator {
		ctx, cancel := context.WithTimeout(ctx, freshLoginWait)
		defer cancel()
		_ = db.Peek(ctx, read)
	} else {
		err = db.Peek(ctx, read)
	}
	account.Provisional = true
	return account, err
}

var errOutdatedLogin = pgerr.New("57P01",
	"terminating connection because it began while its node could not read the present settings of its role and its database; connect again")

// confirmLogin comes before a statement uses the database, and fails the request if it reports false. It ends a connection
// whose provisional login turns out to have been wrong. A snapshot that may be stale vouches only for a read that may be too.
func (s *Session) confirmLogin(staleness time.Duration) bool {
	if s.provisional == nil {
		return true
	}
	s.task.Pause()
	err := s.compareLogin(staleness)
	if err == errOutdatedLogin {
		s.terminate(err)
	}
	if err != nil {
		s.giveUp(err)
		s.spendName()
	} else if staleness == 0 {
		s.provisional = nil
	}
	return err == nil
}

func (s *Session) compareLogin(staleness time.Duration) error {
	was, aside := s.provisional, s.db.NewSession()
	defer aside.Close()
	s.startStatement(s.settings)
	tx, err := aside.Begin(s.ctx, txn.Options{Role: was.User, ReadOnly: true, MaxStaleness: staleness, Upkeep: true})
	if err != nil {
		return err
	}
	schema, err := s.engine.sql.SchemaOf(tx)
	if err != nil {
		return err
	}
	now := accountOf(schema.Catalog, was.User, was.DatabaseName)
	if now.Refusal != nil || now.UserOID != was.UserOID || now.Verifier != was.Verifier || !slices.Equal(now.Settings, was.Settings) {
		return errOutdatedLogin
	}
	return nil
}

// siteSchema returns this site's newest, for what takes no snapshot. A node that cannot read that must still
// show its status, and goes by the last that it saw.
func (s *Session) siteSchema() *engine.Schema {
	ctx, cancel := context.WithTimeout(context.Background(), freshLoginWait)
	defer cancel()
	s.task.Pause()
	schema := s.engine.sql.Latest()
	_ = s.db.Peek(ctx, func(tx txn.Tx) error {
		latest, err := s.engine.sql.SchemaOf(tx)
		if err == nil {
			schema = latest
		}
		return err
	})
	return schema
}

// checkLogin refuses a connection whose role has been dropped.
func (s *Session) checkLogin() error {
	id := s.defaults.identity
	if id.trusted || id.user == catalog.Founder {
		return nil
	}
	schema := s.siteSchema()
	// A catalog from before the role was made proves nothing.
	if schema.RoleOID(id.user) != id.userOID && schema.Catalog.NextOID > id.userOID {
		return id.errDropped()
	}
	return nil
}

// stillLoggedIn is checkLogin, once in a request. It fails the request if not, or if the node cannot tell. An open transaction may end.
func (s *Session) stillLoggedIn() bool {
	if !s.loginChecked {
		s.loginChecked = true
		err := s.checkLogin()
		if err == nil && s.block == noBlock && !s.defaults.identity.trusted {
			err = s.settings.checkRightsAge(s.db.Age())
		}
		if err != nil {
			s.Fail(err)
		}
	}
	return !s.skipping
}

// checkStartupRole refuses a login that asks for a role which its user may not take.
func (e *Engine) checkStartupRole(db txn.Database, id *identity) error {
	if id.role == "" {
		return nil
	}
	check := func(tx txn.Tx) error {
		schema, err := e.sql.SchemaOf(tx)
		if err != nil {
			return err
		}
		return id.checkRole(schema)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*freshLoginWait)
	defer cancel()
	// The role may just have been granted at another site.
	if err := db.Peek(ctx, check); err != nil && readFresh(ctx, db, check) != nil {
		return err
	}
	return nil
}

func readFresh(ctx context.Context, db txn.Database, read func(txn.Tx) error) error {
	ctx, cancel := context.WithTimeout(ctx, freshLoginWait)
	defer cancel()
	s := db.NewSession()
	defer s.Close()
	tx, err := s.Begin(ctx, txn.Options{})
	if err != nil {
		return err
	}
	defer tx.Rollback()
	return read(tx)
}

func accountOf(c *catalog.Catalog, user, database string) Account {
	account := Account{Login: Login{User: user, Trusted: true, Superuser: true, Monitor: true}}
	role, d := c.Role(user), c.DatabaseNamed(database)
	if role != nil {
		account.Login = Login{User: user, UserOID: role.OID, Superuser: role.Superuser, Replication: role.Replication, Monitor: c.AllowsStatus(role)}
		account.Verifier = role.Verifier
	}
	switch {
	case role != nil && !role.Login:
		account.Refusal = pgerr.New("28000", "role %q is not permitted to log in", user)
	case d == nil:
		account.Refusal = ddl.ErrNoDatabase(database)
	case !c.AllowsOn(role, catalog.Connect, d.Object()):
		account.Refusal = pgerr.New("42501", "permission denied for database %q: role %q lacks the privilege CONNECT", database, user)
	default:
		account.Database, account.DatabaseName, account.CharacterType = d.OID, d.Name, d.CharacterType()
		account.Settings = slices.DeleteFunc(c.SettingsFor(d.OID, user), func(s catalog.Setting) bool {
			// Every statement would be refused, even the one that takes the setting back. PostgreSQL ignores it too.
			return s.Name == "role" && s.Value != "none" && engine.CheckRole(c, user, s.Value) != nil
		})
	}
	return account
}
