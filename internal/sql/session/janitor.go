package session

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/engine"
	"tidewater/internal/txn"
)

// janitor names the schemas of temporary objects, and drops those whose sessions have ended. It does the same for
// the builds of indexes and keys.
//
// A name tells its node, and which of that node's processes made it. So what a crash leaves behind is
// found by the node's next process, with no lease that a pause could outlast.
type janitor struct {
	// node begins the name of each schema of this node's, and process that of each of this process's.
	node, process string

	mu      sync.Mutex
	made    int
	waiting []doomed
	// searched is set once a catalog has been searched for the schemas of earlier processes.
	searched bool
	// building has the names of the builds that this process is running.
	building map[string]bool

	// owners has the session of each schema that is in use.
	owners map[string]*owner
	// forsaken counts the calls of Tidy in a row that have found a name forsaken. Only they use it.
	forsaken map[string]int
}

type owner struct {
	*Session
	// seen says that Tidy has found its schema in a catalog.
	seen bool
}

var errTemporaryLost = pgerr.New("57P01", "terminating connection, since its node was removed from the cluster and its temporary tables with it; connect again")

// newSchema names one for a session, which owns it until it is given to drop.
func (j *janitor) newSchema(s *Session) string {
	name := j.newName()
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.owners == nil {
		j.owners = map[string]*owner{}
	}
	j.owners[name] = &owner{Session: s}
	return name
}

// endBereft ends the sessions whose schemas other nodes are going to drop, or have dropped while this one was away. c may be nil.
func (j *janitor) endBereft(c *catalog.Catalog, isMember bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for name, o := range j.owners {
		exists := c != nil && slices.ContainsFunc(c.Databases, func(d *catalog.Database) bool { return d.Schema(name) != nil })
		if o.seen = o.seen || exists; !isMember || c != nil && o.seen && !exists {
			o.terminate(errTemporaryLost)
		}
	}
}

// NameNode says which node the engine serves. It must come before the first session.
func (e *Engine) NameNode(name string) {
	j := &e.janitor
	j.node = prefixOf(name)
	j.process = fmt.Sprintf("%s%010d", j.node, uint32(e.env.Random()))
}

func prefixOf(node string) string {
	return fmt.Sprintf("%s_%010d", catalog.TempSchema, uint32(xxhash.Sum64String(node)))
}

func madeByOneOf(nodes []string, name string) bool {
	return slices.ContainsFunc(nodes, func(node string) bool { return strings.HasPrefix(name, prefixOf(node)) })
}

// TidyCalls is how many calls of Tidy in a row must agree, since a node may hear late of a new member.
const TidyCalls = 6

// Tidy removes what nodes have left behind. It is called every few seconds, by one goroutine.
//
// Temporary tables go only once their node is no member. One that is merely away may come back with its
// sessions, whose statements would then mean the lasting tables of the same names. A node that is removed ends those sessions.
// A build goes as soon as its node is away, since a builder that comes back only starts again.
func (e *Engine) Tidy(ctx context.Context, db txn.Database, members, alive []string) {
	j, c := &e.janitor, e.peekCatalog(ctx, db)
	before, isMember := j.forsaken, madeByOneOf(members, j.node)
	j.endBereft(c, isMember)
	if j.forsaken = map[string]int{}; c == nil || !isMember {
		return
	}
	due := func(name string) bool {
		j.forsaken[name] = (before[name] + 1) % TidyCalls
		return j.forsaken[name] == 0
	}
	for _, d := range c.Databases {
		for _, s := range d.Schemas {
			in := catalog.Namespace{Database: d.OID, Schema: s.Name}
			if in.Temporary() && (j.ofEarlierProcess(s.Name) || !madeByOneOf(members, s.Name)) && due(s.Name) {
				j.drop(e, db, in)
			}
		}
	}
	builders := slices.DeleteFunc(c.Builders(), func(name string) bool { return j.mayBeBuilding(name, alive) || !due(name) })
	if len(builders) > 0 {
		// If this fails, a later call finds them again.
		_ = e.runAsFounder(ctx, db, catalog.DefaultDatabaseOID, func(r *runner) error { return r.x.AbandonBuilds(builders) })
	}
}

func (j *janitor) ofEarlierProcess(name string) bool {
	return strings.HasPrefix(name, j.node) && !strings.HasPrefix(name, j.process)
}

func (j *janitor) mayBeBuilding(name string, alive []string) bool {
	if !strings.HasPrefix(name, j.node) {
		return madeByOneOf(alive, name)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.building[name]
}

// beginBuild returns a name for a build, which Tidy leaves alone until end is called.
func (j *janitor) beginBuild() (name string, end func()) {
	name = j.newName()
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.building == nil {
		j.building = map[string]bool{}
	}
	j.building[name] = true
	return name, func() {
		j.mu.Lock()
		defer j.mu.Unlock()
		delete(j.building, name)
	}
}

func (j *janitor) newName() string {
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
			if j.ofEarlierProcess(s.Name) {
				j.drop(e, db, catalog.Namespace{Database: c.Databases[i].OID, Schema: s.Name})
			}
		}
	}
}

// doomed is a schema that is to be dropped, and a channel that is closed once that has been tried.
type doomed struct {
	schema catalog.Namespace
	done   chan struct{}
}

// drop has one goroutine drop the schemas in turn, since schema changes go one at a time anyway.
func (j *janitor) drop(e *Engine, db txn.Database, schema catalog.Namespace) (done <-chan struct{}) {
	j.mu.Lock()
	defer j.mu.Unlock()
	delete(j.owners, schema.Schema)
	first := doomed{schema, make(chan struct{})}
	if j.waiting = append(j.waiting, first); len(j.waiting) == 1 {
		go func() {
			for next, more := first, true; more; next, more = j.finish() {
				e.dropSchema(db, next.schema)
				close(next.done)
			}
		}()
	}
	return first.done
}

func (j *janitor) finish() (next doomed, more bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.waiting = j.waiting[1:]; len(j.waiting) == 0 {
		return next, false
	}
	return j.waiting[0], true
}

// peekCatalog returns nil if the node has no snapshot.
func (e *Engine) peekCatalog(ctx context.Context, db txn.Database) (c *catalog.Catalog) {
	_ = db.Peek(ctx, func(tx txn.Tx) error {
		s, err := e.sql.SchemaOf(tx)
		if err == nil {
			c = s.Catalog
		}
		return err
	})
	return c
}

// dropSchema outwaits a fail-over or an overload. After a longer outage the schema stays until the node restarts.
func (e *Engine) dropSchema(db txn.Database, schema catalog.Namespace) {
	const tries, pause = 30, 2 * time.Second
	// This spares a round trip for each session that asked for a schema and did not get one, so that those cannot make the janitor fall behind.
	if c := e.peekCatalog(context.Background(), db); c != nil {
		if d := c.Database(schema.Database); d == nil || d.Schema(schema.Schema) == nil {
			return
		}
	}
	drop := func(r *runner) error { return r.runOwn("DROP SCHEMA IF EXISTS " + schema.Schema + " CASCADE") }
	var err error
	for range tries {
		if err = e.runAsFounder(context.Background(), db, schema.Database, drop); err == nil {
			return
		}
		time.Sleep(pause)
	}
	slog.Warn("a connection's temporary tables could not be dropped; DROP SCHEMA ... CASCADE does that", "schema", schema.Schema, "error", err)
}

// runAsFounder runs work in a transaction of its own, of which no client hears.
func (e *Engine) runAsFounder(ctx context.Context, db txn.Database, database uint32, work func(r *runner) error) error {
	p := &program{ops: []op{{identity: founderIn(engine.Scope{Database: database}), statement: new(statement)}}}
	s := db.NewSession()
	defer s.Close()
	var refused error
	_, err := s.Run(ctx, txn.Options{}, nil, func(tx txn.Tx) (_ []byte, commit bool, _ error) {
		r := e.runners.Get().(*runner)
		defer r.release(&e.runners)
		if refused = r.begin(tx, p, nil); refused == nil {
			refused = work(r)
		}
		return nil, refused == nil, r.x.TxErr()
	})
	return cmp.Or(err, refused)
}
