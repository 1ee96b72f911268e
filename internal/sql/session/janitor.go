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
	// dropping says that a goroutine is running dropWaiting.
	dropping bool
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
			if in.Temporary() && (j.hasLeft(s.Name) || !madeByOneOf(members, s.Name)) && due(s.Name) {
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

// hasLeft reports whether a schema was made at this node, by a session that has ended.
func (j *janitor) hasLeft(name string) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return strings.HasPrefix(name, j.node) && j.owners[name] == nil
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

// drop has a schema dropped in the background.
func (j *janitor) drop(e *Engine, db txn.Database, schema catalog.Namespace) (done <-chan struct{}) {
	j.mu.Lock()
	defer j.mu.Unlock()
	delete(j.owners, schema.Schema)
	d := doomed{schema, make(chan struct{})}
	if j.waiting = append(j.waiting, d); !j.dropping {
		j.dropping = true
		go j.dropWaiting(e, db)
	}
	return d.done
}

// dropWaiting drops all that waits in a database at once. Schema changes take turns, and the janitor has one place in
// their line, as has each client that makes a table. With one schema in a turn it would fall behind two such clients.
func (j *janitor) dropWaiting(e *Engine, db txn.Database) {
	for batch := j.takeBatch(); batch != nil; batch = j.takeBatch() {
		var names []string
		for _, d := range batch {
			names = append(names, d.schema.Schema)
		}
		slices.Sort(names)
		e.dropSchemas(db, batch[0].schema.Database, slices.Compact(names))
		for _, d := range batch {
			close(d.done)
		}
	}
}

// takeBatch takes the schema that has waited longest, with all others of its database.
func (j *janitor) takeBatch() (batch []doomed) {
	j.mu.Lock()
	defer j.mu.Unlock()
	var rest []doomed
	for _, d := range j.waiting {
		if d.schema.Database == j.waiting[0].schema.Database {
			batch = append(batch, d)
		} else {
			rest = append(rest, d)
		}
	}
	j.waiting, j.dropping = rest, batch != nil
	return batch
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

// dropSchemas outwaits a fail-over or an overload. What stays after a longer outage, Tidy finds again.
func (e *Engine) dropSchemas(db txn.Database, database uint32, names []string) {
	const tries, pause = 30, 2 * time.Second
	// This spares a turn for sessions that asked for a schema and did not get one.
	if c := e.peekCatalog(context.Background(), db); c != nil {
		d := c.Database(database)
		names = slices.DeleteFunc(names, func(name string) bool { return d == nil || d.Schema(name) == nil })
	}
	for failures, most := 0, len(names); len(names) > 0; {
		part := names[:min(most, len(names))]
		names = names[len(part):]
		err := e.runAsFounder(context.Background(), db, database, func(r *runner) error {
			return r.runOwn("DROP SCHEMA IF EXISTS " + strings.Join(part, ", ") + " CASCADE")
		})
		if err == nil {
			continue
		}
		// The part may be too large, or one of its schemas at fault. Neither must hold up the others.
		names, most = slices.Concat(names, part), (len(part)+1)/2
		if failures++; failures == tries {
			slog.Warn("the temporary tables of closed connections could not be dropped yet", "connections", len(names), "error", err)
			return
		}
		time.Sleep(pause)
	}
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
