package session

import (
	"cmp"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
)

// temporary is what a session knows of its temporary tables. A rollback does not take it back: a name
// for a schema that does not exist does no harm.
type temporary struct {
	// schema is "" until a statement may have needed one, so that other sessions share their plans.
	schema string
	// tidies says that some table may have an action ON COMMIT.
	tidies bool
	// derived is base, with those two.
	base, derived *identity
}

// identityFor returns the identity with which a statement is to run.
func (s *Session) identityFor(st *statement) *identity {
	t := &s.temporary
	if st != nil {
		s.allowFor(st.temporary.under(s.settings.identity.scope))
	}
	if t.schema == "" {
		return s.settings.identity
	}
	if t.base != s.settings.identity {
		traits := s.settings.identity.traits
		traits.scope.Temp, traits.tidies = t.schema, t.tidies
		t.base = s.settings.identity
		t.derived, _ = newIdentity(traits) // Its zone has been loaded before.
	}
	return t.derived
}

func (s *Session) allowFor(use tempUse) {
	t := &s.temporary
	if use != notTemporary && t.schema == "" {
		t.schema, t.base = s.engine.janitor.newSchema(s), nil
	}
	if use == actsOnCommit && !t.tidies {
		t.tidies, t.base = true, nil
	}
}

// Expect implements engine.Env. The words of a call do not tell that its function makes a temporary table, so
// the ops that have already been given their identities get new ones.
func (r *runner) Expect(change *parse.Statement) {
	use := tempWordsOf(change).under(r.op.identity.scope)
	if use == notTemporary || r.session == nil {
		return
	}
	r.session.allowFor(use)
	r.renewIdentities()
}

// TempSchema implements engine.Env.
func (r *runner) TempSchema() string {
	if r.session == nil {
		r.needsGateway = true
		return ""
	}
	r.session.allowFor(createsTemporary)
	return r.session.temporary.schema
}

// renewIdentities gives the ops the session's temporary schema, if they lack it.
func (r *runner) renewIdentities() {
	t, renewed := r.session.temporary, map[*identity]*identity{}
	renew := func(id *identity) *identity {
		if id.scope.Temp != "" && (id.tidies || !t.tidies) {
			return id
		}
		if renewed[id] == nil {
			traits := id.traits
			traits.scope.Temp, traits.tidies = cmp.Or(id.scope.Temp, t.schema), t.tidies
			renewed[id], _ = newIdentity(traits) // Its zone has been loaded before.
		}
		return renewed[id]
	}
	r.assumed, r.op.identity = renew(r.assumed), renew(r.op.identity)
	for _, ops := range [][]op{r.program.ops, r.session.program.ops} {
		for i := range ops {
			ops[i].identity = renew(ops[i].identity)
		}
	}
}

// tempUse says what a statement may do about temporary objects.
type tempUse uint8

const (
	notTemporary tempUse = iota
	createsTemporary
	actsOnCommit
)

// tempWords is what a statement's words tell: its use if it creates in the temporary schema, and whether it names that.
type tempWords struct {
	use   tempUse
	named bool
}

// under returns the use in a scope, whose search path may lead to the temporary schema.
func (w tempWords) under(scope engine.Scope) tempUse {
	if w.use == notTemporary || w.named || strings.Contains(strings.ToLower(scope.SearchPath), catalog.TempSchema) {
		return w.use
	}
	return notTemporary
}

func tempWordsOf(parsed *parse.Statement) tempWords {
	switch parsed.Node.GetNode().(type) {
	case *pg.Node_CreateStmt, *pg.Node_CreateTableAsStmt, *pg.Node_CreateSeqStmt, *pg.Node_ViewStmt, *pg.Node_CreateFunctionStmt, *pg.Node_CreateEnumStmt, *pg.Node_DoStmt:
	default:
		return tempWords{}
	}
	// A list of the words would be many times as large as the text, and the whole node may have to wait while it grows.
	w := tempWords{use: createsTemporary}
	for word := range strings.FieldsFuncSeq(parsed.Text, func(r rune) bool { return r != '_' && (r|0x20 < 'a' || r|0x20 > 'z') }) {
		switch {
		case strings.EqualFold(word, "commit"):
			w.use = actsOnCommit
		case strings.EqualFold(word, "temp"), strings.EqualFold(word, "temporary"), strings.EqualFold(word, catalog.TempSchema):
			w.named = true
		}
	}
	return w
}

// discardTemporary leaves the session's temporary objects to be dropped, and forgets them at once.
func (s *Session) discardTemporary() {
	if name := s.temporary.schema; name != "" {
		s.dropped = s.engine.janitor.drop(s.engine, s.db, catalog.Namespace{Database: s.defaults.identity.scope.Database, Schema: name})
		s.temporary = temporary{}
	}
}

// dropWait is how long the request of a DISCARD waits for the janitor, which may be behind.
const dropWait = 2 * time.Second

// awaitDrop ends a request. The drop is a schema change, which could abort the connection's own next transaction.
func (s *Session) awaitDrop() {
	if s.dropped == nil || s.open != nil {
		return
	}
	select {
	case <-s.dropped:
	case <-s.ctx.Done():
	case <-time.After(dropWait):
	}
	s.dropped = nil
}

// setTemporaryAside is discardTemporary until the transaction ends.
func (s *Session) setTemporaryAside() {
	if s.discarded.schema == "" {
		s.discarded, s.temporary = s.temporary, temporary{}
	}
	s.discardTemporary()
}

// settleTemporary drops the objects that were set aside, or brings them back.
func (s *Session) settleTemporary(committed bool) {
	kept := s.discarded
	if committed {
		kept, s.temporary = s.temporary, s.discarded
	}
	s.discardTemporary()
	s.temporary, s.discarded = kept, temporary{}
}

// tidy carries out the actions ON COMMIT of the temporary tables, for a transaction that is about to commit.
// It acts as the superuser, whatever role the session has taken meanwhile, so it must run no code of a user's.
func (r *runner) tidy() (err error) {
	defer fail.Catch(&err)
	scope := r.op.identity.scope
	r.op = &op{identity: founderIn(scope), statement: new(statement), settings: r.op.settings}
	fail.If(r.assume())
	if pending := exec.PendingOf(r.tx); pending.Passed != nil { // The time for deferred checks is over.
		pending.Passed = nil
		r.tx.SetPending(&pending)
	}
	for _, t := range r.x.Schema().Catalog.Tables {
		if t.Schema == scope.Temp && t.OnCommit == catalog.DeleteRows {
			fail.If(r.x.Empty(t))
		}
	}
	// Drops come last, since a cascade may give another table's rows new keys.
	for _, t := range r.x.Schema().Catalog.Tables {
		// A partition has gone with its table.
		if t.Schema == scope.Temp && t.OnCommit == catalog.DropTable && r.x.Schema().Catalog.TableByOID(t.OID) != nil {
			fail.If(r.runOwn("DROP TABLE " + plan.FullName(t.Namespace, t.Name) + " CASCADE"))
		}
	}
	return nil
}

// tidyOpen is tidy for an interactive transaction.
func (s *Session) tidyOpen() error {
	if !s.temporary.tidies {
		return nil
	}
	r := s.takeRunner()
	defer r.release(&s.engine.runners)
	err := r.begin(s.open, &program{ops: []op{s.newOp(opSavepoint, nil)}}, nil)
	if err == nil {
		err = r.tidy()
	}
	return err
}

func founderIn(scope engine.Scope) *identity {
	return &identity{traits: traits{user: catalog.Founder, trusted: true, scope: scope}}
}

// runOwn runs a statement of which no client hears.
func (r *runner) runOwn(sql string) (err error) {
	defer fail.Catch(&err)
	defer func(answer []byte) { r.out = answer }(r.out)
	return r.x.RunWithoutUsersCode(fail.Must(r.x.Plan(engine.NewQuery(fail.Must(parse.One(sql)), nil))))
}
