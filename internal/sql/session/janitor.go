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

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/engine"
	"tidewater/internal/txn"
)

// janitor names the schemas of temporary objects, and drops those whose sessions have ended.
//
// A name tells its node, and which of that node's processes made it. So what a crash leaves behind is
// found by the node's next process, with no lease that a pause could outlast. If there is none, the other
// nodes drop it in the end.
type janitor struct {
	// node begins the name of each schema of this node's, and process that of each of this process's.
	node, process string

	mu      sync.Mutex
	made    int
	waiting []catalog.Namespace
	// searched is set once a catalog has been searched for the schemas of earlier processes.
	searched bool
	// absences counts the calls of DropAbandoned in a row that have found a schema's node away. One goroutine makes them.
	absences map[catalog.Namespace]int
}

// NameNode says which node the engine serves. It must come before the first session.
func (e *Engine) NameNode(name string) {
	j := &e.janitor
	j.node = schemaPrefix(name)
	j.process = fmt.Sprintf("%s%010d", j.node, rand.Uint32())
}

func schemaPrefix(node string) string {
	return fmt.Sprintf("%s_%010d", catalog.TempSchema, uint32(xxhash.Sum64String(node)))
}

// DropAbandoned drops the temporary objects of nodes that have not been among the present in so many calls in a row.
// present is nil if this node is itself out of touch. It then cannot tell, and counts anew.
func (e *Engine) DropAbandoned(ctx context.Context, db txn.Database, present []string, calls int) {
	j, absences := &e.janitor, map[catalog.Namespace]int{}
	defer func() { j.absences = absences }()
	if present == nil {
		return
	}
	// A node that has no snapshot counts anew as well.
	_ = db.Peek(ctx, func(tx txn.Tx) error {
		schema, err := e.sql.SchemaOf(tx)
		if err != nil {
			return err
		}
		j.sweep(e, db, schema.Catalog)
		for _, d := range schema.Catalog.Databases {
			for _, s := range d.Schemas {
				in := catalog.Namespace{Database: d.OID, Schema: s.Name}
				made := func(node string) bool { return strings.HasPrefix(s.Name, schemaPrefix(node)) }
				if !in.Temporary() || slices.ContainsFunc(present, made) {
					continue
				}
				if absences[in] = (j.absences[in] + 1) % calls; absences[in] == 0 {
					j.drop(e, db, in)
				}
			}
		}
		return nil
	})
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
	for range dropTries {
		if _, err = s.Run(context.Background(), txn.Options{}, nil, attempt); err == nil {
			return
		}
		time.Sleep(dropPause)
	}
	slog.Warn("a connection's temporary tables could not be dropped; DROP SCHEMA ... CASCADE does that", "schema", schema.Schema, "error", err)
}
