// Package engine is the door to SQL for the statements that touch data or the schema. It caches
// schemas and plans, and runs a plan against a txn.Tx.
//
// Nothing here has an effect but on the Tx, the Env and the Sink, so an attempt can be made again,
// on this node or another.
package engine

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/sched"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/migrate"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/plpgsql"
	"tidewater/internal/sql/system"
	"tidewater/internal/txn"
)

// Env is all that a statement may know beside its parameters and its Tx.
type Env = exec.Env

// Scope is where a connection looks names up.
type Scope = exec.Scope

// Setting describes a run-time parameter.
type Setting = exec.Setting

// Backend is a client connection, and Backends finds one.
type (
	Backend  = exec.Backend
	Backends = exec.Backends
)

// DefaultScope is that of a new connection to the default database.
var DefaultScope = plan.DefaultScope

// Sink receives a statement's rows.
type Sink = exec.Sink

// keptSchemas is enough for the current schema, those of old snapshots, and some not yet committed.
const keptSchemas = 16

// Schema is one version of the catalog, as it is seen from some scope.
type Schema struct {
	*plan.Schema
	// id is the value of keys.SchemaVersion, which is absent in a new database.
	id         string
	image      *catalog.Image
	viewers    *viewers
	dependents *dependents
}

func (e *Engine) newSchema(s *plan.Schema, id string, image *catalog.Image) *Schema {
	return &Schema{s, id, image, new(viewers), &dependents{all: &e.old, bytes: image.Size() + versionOverhead}}
}

// In returns the same version as a user sees it from a scope.
func (s *Schema) In(scope exec.Scope, user string) *Schema {
	who := viewer{scope, user}
	if known, ok := s.viewers.seen.Load(who); ok {
		return known.(*Schema)
	}
	if s.viewers.count.Add(1)%maxViewers == 0 {
		s.viewers.seen.Clear()
	}
	seen := &Schema{s.Schema.In(scope, user), s.id, s.image, s.viewers, s.dependents}
	s.viewers.seen.Store(who, seen)
	return seen
}

// maxViewers bounds the answers of Schema.In that one version remembers.
const maxViewers = 4096

type viewer struct {
	exec.Scope
	user string
}

type viewers struct {
	seen  sync.Map
	count atomic.Int64
}

// SameVersion reports whether two schemas are of one catalog.
func (s *Schema) SameVersion(other *Schema) bool { return s.id == other.id }

// agreesGlobally reports whether two schemas have the same roles, and all else on which every statement relies.
func (s *Schema) agreesGlobally(other *Schema) bool {
	return s.image.Digests.Agree(other.image.Digests, []keys.Definition{catalog.Global})
}

// Engine is what a node's executors share. It is safe for concurrent use.
type Engine struct {
	empty   *Schema
	latest  atomic.Pointer[Schema]
	memory  *governor.Budget
	library *plan.Library
	old     oldVersions
	// Random makes the ids of schemas. It may be replaced before the engine is used.
	Random func() uint64
	// Format returns the cluster's, which its first catalog is given. It may be replaced likewise.
	Format func() wire.Format

	// audits is Migrate's. hopeless is Mend's, and has the ids of the indexes and tables that it leaves to their users, while the catalog keeps one format.
	audits     failedAudits
	hopeless   map[keys.Table]bool
	hopelessIn wire.Format
	// watched is the catalog that WatchRoles has last noted.
	watched *catalog.Catalog

	// decoding is held while a catalog is made ready, which all transactions ask for at the same moment.
	decoding sync.Mutex

	mu sync.Mutex
	// kept is a ring, whose oldest entry is at next.
	kept [keptSchemas]*Schema
	next int
}

// New returns an engine.
func New() *Engine {
	library := &plan.Library{Functions: system.Functions(), Views: system.Views(), Compile: plpgsql.Compile, Shortcuts: exec.UsualShortcuts()}
	empty := catalog.NewImage(catalog.Empty())
	e := new(Engine)
	e.empty = e.newSchema(plan.NewSchema(empty.Catalog, library), "", empty)
	e.memory = governor.NewBudget(exec.NodeMemory, "running statements")
	e.library = library
	e.Random, e.Format = sched.Real{}.Random, func() wire.Format { return wire.Spoken.Newest }
	library.NoCatalog = empty.Catalog
	library.Format = func() wire.Format { return e.Format() }
	e.latest.Store(e.empty)
	return e
}

// NewRun returns a run for work outside any statement. It must be finished.
func (e *Engine) NewRun(tx txn.Tx, env Env) *exec.Run {
	run := e.newRun()
	run.Start(tx, env)
	return run
}

func (e *Engine) newRun() *exec.Run {
	run := exec.NewRun(e.memory)
	run.Shortcuts = &e.library.Shortcuts
	return run
}

// UseShortcuts is for tests that compare the ways to an answer. It must come before the engine is used.
func (e *Engine) UseShortcuts(s exec.Shortcuts) { e.library.Shortcuts = s }

// Used returns the memory that running statements have been granted.
func (e *Engine) Used() int { return e.memory.Used() }

// Latest returns the schema that a transaction on this node saw last. It is only a hint: it may be
// stale, or never commit.
func (e *Engine) Latest() *Schema { return e.latest.Load() }

// SchemaOf returns the schema of a snapshot.
func (e *Engine) SchemaOf(tx txn.Tx) (s *Schema, err error) {
	defer fail.Catch(&err)
	return e.schemaOf(&exec.Run{Tx: tx}, false), nil
}

// schemaOf returns the schema of a transaction. As a rule that is one read, and one comparison.
func (e *Engine) schemaOf(run *exec.Run, compiledOnly bool) *Schema {
	id := run.Get(keys.SchemaVersion, txn.Unchecked)
	s := e.latest.Load()
	if s.id == string(id) {
		return s
	}
	if s = e.find(string(id)); s == nil {
		s = e.load(run, compiledOnly)
	}
	e.latest.Store(s)
	return s
}

func (e *Engine) load(run *exec.Run, compiledOnly bool) *Schema {
	stored, err := catalog.Read(run.Tx)
	if errors.Is(err, catalog.ErrMissing) {
		fail.Raise(err)
	}
	run.Check(err)
	if s := e.find(stored.Version); s != nil {
		return s
	}
	if compiledOnly {
		own := stored.Clone()
		run.Check(&txn.Unprepared{Prepare: func() { _ = fail.Try(func() { e.decode(own) }) }})
	}
	return e.decode(stored)
}

func (e *Engine) decode(stored catalog.Stored) *Schema {
	e.decoding.Lock()
	defer e.decoding.Unlock()
	if s := e.find(stored.Version); s != nil {
		return s
	}
	like := e.Latest()
	image := fail.Must(stored.Image(like.image))
	if image.Catalog.Format < wire.Spoken.Oldest {
		c := catalog.Clone(image.Catalog)
		migrate.Definitions(c, e.empty.Schema, wire.Spoken.Oldest)
		image = image.Next(c)
	}
	return e.keep(stored.Version, image, like)
}

func (e *Engine) find(id string) *Schema {
	if id == "" {
		return e.empty
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, s := range e.kept {
		if s != nil && s.id == id {
			return s
		}
	}
	return nil
}

func (e *Engine) keep(id string, image *catalog.Image, like *Schema) *Schema {
	s := e.newSchema(e.empty.Sharing(image.Catalog, like.Schema), id, image)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.kept[e.next], e.next = s, (e.next+1)%keptSchemas
	return s
}

// compare returns the definitions in which two catalogs differ, and whether nothing does.
func compare(old, next *catalog.Image) (changed []keys.Definition, alike bool) {
	changed = old.Digests.Changed(next.Digests)
	return changed, len(changed) == 0 && next.Catalog.NextID == old.Catalog.NextID && next.Catalog.NextOID == old.Catalog.NextOID
}

// store writes a changed catalog. Its id is random, and not a count, because transactions that never
// commit make schemas too, and no two may share an id.
func (e *Engine) store(run *exec.Run, old *Schema, image *catalog.Image) *Schema {
	changed, alike := compare(old.image, image)
	if alike {
		return old
	}
	s, op := e.keep(fmt.Sprintf("%016x%016x", e.Random(), e.Random()), image, old), keys.Update
	if old.id == "" {
		op = keys.Insert
	}
	run.Check(image.Write(run.Tx, op, s.id, changed))
	return s
}
