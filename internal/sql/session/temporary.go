package session

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/txn"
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
	if st != nil && st.temporary != notTemporary {
		if t.schema == "" {
			t.schema, t.base = s.engine.janitor.newSchema(), nil
		}
		if st.temporary == actsOnCommit && !t.tidies {
			t.tidies, t.base = true, nil
		}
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

// tempUse says what a statement may do about temporary objects.
type tempUse uint8

const (
	notTemporary tempUse = iota
	createsTemporary
	actsOnCommit
)

// tempUseOf goes by the words alone, which is also all that can be known of a block of PL/pgSQL.
func tempUseOf(parsed *parse.Statement) tempUse {
	switch parsed.Node.GetNode().(type) {
	case *pg.Node_CreateStmt, *pg.Node_CreateTableAsStmt, *pg.Node_CreateSeqStmt, *pg.Node_ViewStmt, *pg.Node_CreateFunctionStmt, *pg.Node_DoStmt:
	default:
		return notTemporary
	}
	words := strings.FieldsFunc(strings.ToLower(parsed.Text), func(r rune) bool { return r != '_' && (r < 'a' || r > 'z') })
	switch {
	case !slices.ContainsFunc(words, func(word string) bool { return word == "temp" || word == "temporary" || word == catalog.TempSchema }):
		return notTemporary
	case slices.Contains(words, "commit"):
		return actsOnCommit
	}
	return createsTemporary
}

// discardTemporary leaves the session's temporary objects to be dropped, and forgets them at once.
func (s *Session) discardTemporary() {
	if name := s.temporary.schema; name != "" {
		s.engine.janitor.drop(s.engine, s.db, catalog.Namespace{Database: s.defaults.identity.scope.Database, Schema: name})
		s.temporary = temporary{}
	}
}

// tidy carries out the actions ON COMMIT of the temporary tables, for a transaction that is about to commit.
// It acts as the superuser, whatever role the session has taken meanwhile, so it must run no code of a user's.
func (r *runner) tidy() (err error) {
	defer fail.Catch(&err)
	scope := r.op.identity.scope
	r.op = &op{identity: founderIn(scope), statement: new(statement), settings: r.op.settings}
	fail.If(r.assume())
	for _, t := range r.x.Schema().Catalog.Tables {
		if t.Schema == scope.Temp && t.OnCommit == catalog.DeleteRows {
			fail.If(r.x.Empty(t))
		}
	}
	// Drops come last, since a cascade may give another table's rows new keys.
	for _, t := range r.x.Schema().Catalog.Tables {
		if t.Schema == scope.Temp && t.OnCommit == catalog.DropTable {
			fail.If(r.runOwn("DROP TABLE " + plan.FullName(t.Namespace, t.Name) + " CASCADE"))
		}
	}
	return nil
}

// tidyOpen is tidy for an interactive transaction.
func (s *Session) tidyOpen() error {
	if !s.temporary.tidies || s.readOnly {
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
	_, err = r.x.Run(fail.Must(r.x.Plan(engine.NewQuery(fail.Must(parse.One(sql)), nil))), nil, nil)
	return err
}

// janitor names the schemas of temporary objects, and drops those whose sessions have ended.
//
// A name tells its node, and which of that node's processes made it. So what a crash leaves behind is
// found by the node's next process, with no lease that a pause could outlast.
type janitor struct {
	// node begins the name of each schema of this node's, and process that of each of this process's.
	node, process string

	mu      sync.Mutex
	made    int
	waiting []catalog.Namespace
	// searched is set once a catalog has been searched for the schemas of earlier processes.
	searched bool
}

// NameNode says which node the engine serves. It must come before the first session.
func (e *Engine) NameNode(name string) {
	j := &e.janitor
	j.node = fmt.Sprintf("%s_%010d", catalog.TempSchema, uint32(xxhash.Sum64String(name)))
	j.process = fmt.Sprintf("%s%010d", j.node, rand.Uint32())
}

func (j *janitor) newSchema() string {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.made++
	return fmt.Sprint(j.process, j.made)
}

// sweep drops what the node's earlier processes have left.
func (j *janitor) sweep(e *Engine, db txn.Database, c *catalog.Catalog) {
	j.mu.Lock()
	searched := j.searched
	j.searched = true
	j.mu.Unlock()
	for i := 0; i < len(c.Databases) && !searched; i++ {
		for _, s := range c.Databases[i].Schemas {
			if strings.HasPrefix(s.Name, j.node) && !strings.HasPrefix(s.Name, j.process) {
				j.drop(e, db, catalog.Namespace{Database: c.Databases[i].OID, Schema: s.Name})
			}
		}
	}
}

// drop has one goroutine drop the schemas in turn, since schema changes go one at a time anyway.
func (j *janitor) drop(e *Engine, db txn.Database, schema catalog.Namespace) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.waiting = append(j.waiting, schema); len(j.waiting) > 1 {
		return
	}
	go func() {
		for next, more := schema, true; more; next, more = j.finish() {
			e.dropSchema(db, next)
		}
	}()
}

func (j *janitor) finish() (next catalog.Namespace, more bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.waiting = j.waiting[1:]; len(j.waiting) == 0 {
		return next, false
	}
	return j.waiting[0], true
}

// lacksSchema spares a round trip for each session that asked for a schema and did not get one, so that
// those cannot make the janitor fall behind.
func (e *Engine) lacksSchema(db txn.Database, schema catalog.Namespace) (lacks bool) {
	_ = db.Peek(context.Background(), func(tx txn.Tx) error {
		s, err := e.sql.SchemaOf(tx)
		if err == nil {
			d := s.Catalog.Database(schema.Database)
			lacks = d == nil || d.Schema(schema.Schema) == nil
		}
		return err
	})
	return lacks
}

// dropSchema outwaits a fail-over or an overload. After a longer outage the schema stays until the node restarts.
func (e *Engine) dropSchema(db txn.Database, schema catalog.Namespace) {
	const tries, pause = 30, 2 * time.Second
	if e.lacksSchema(db, schema) {
		return
	}
	p := &program{ops: []op{{identity: founderIn(engine.Scope{Database: schema.Database}), statement: new(statement)}}}
	attempt := func(tx txn.Tx) (_ []byte, commit bool, _ error) {
		r := e.runners.Get().(*runner)
		defer r.release(&e.runners)
		err := r.begin(tx, p, nil)
		if err == nil {
			err = r.runOwn("DROP SCHEMA IF EXISTS " + schema.Schema + " CASCADE")
		}
		return nil, err == nil, r.x.TxErr()
	}
	s := db.NewSession()
	defer s.Close()
	var err error
	for range tries {
		if _, err = s.Run(context.Background(), txn.Options{}, nil, attempt); err == nil {
			return
		}
		time.Sleep(pause)
	}
	slog.Warn("a connection's temporary tables could not be dropped; DROP SCHEMA ... CASCADE does that", "schema", schema.Schema, "error", err)
}
