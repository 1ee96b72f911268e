package ddl

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
)

// A transaction has one catalog. A Change edits a copy of it, so no other change may begin until that copy is
// stored: it would be overwritten, and the ids that it has used would be given out again. A statement that runs
// functions which may change the schema stores its copy first, and takes a new one afterwards.

// Transaction is the one in which a Change is made.
type Transaction interface {
	// Schema returns its present schema.
	Schema() *plan.Schema
	// Copy returns a catalog to edit in place of that of base, which is its present schema. A cluster's first has the cluster's format.
	Copy(base *plan.Schema) *catalog.Catalog
	// Store replaces the catalog of base, which is its present schema. It first passes check the size of the new one.
	Store(base *plan.Schema, c *catalog.Catalog, check func(size int))
}

// Apply makes a change in a transaction.
func Apply(run *exec.Run, tx Transaction, edit func(c *Change)) {
	if run.Altered != nil {
		fail.With("55006", "a function cannot change the schema while the statement that calls it is changing it")
	}
	defer func() { run.Altered = nil }()
	c := &Change{run: run, tx: tx}
	c.begin()
	run.NoteSchemaChange(c.before.Catalog)
	edit(c)
	c.store()
}

func (c *Change) begin() {
	c.before = c.tx.Schema()
	c.entries = entriesOf(c.before.Catalog)
	c.Catalog, c.discarded, c.run.Altered = c.tx.Copy(c.before), nil, map[keys.Table]bool{}
}

func (c *Change) store() {
	fail.If(c.run.TxErr) // A text whose compiling was interrupted may have passed for a broken one.
	c.dropOrphans()
	c.setOutlets()
	for _, t := range c.Catalog.Tables {
		if t.Successor != nil && !t.SuccessorFollows() {
			c.cancelSuccessor(t)
		}
	}
	c.orderIfNamesChange()
	c.keepFormerNames()
	c.keepPublicationNames()
	c.requireSound()
	c.payForNumbers()
	c.tx.Store(c.before, c.Catalog, c.requireRoom)
	c.run.Altered = nil
}

// outside stores the change so far, and runs users' code in the transaction's schema. Afterwards no pointer
// into the earlier c.Catalog may be used.
func (c *Change) outside(work func()) {
	c.store()
	work()
	c.begin()
}

// requireSound refuses a change that would damage the catalog.
func (c *Change) requireSound() {
	old := c.before.Catalog
	if c.Catalog.NextID < old.NextID || c.Catalog.NextOID < old.NextOID {
		refuseFlaw(catalog.Flaw{Text: "its ids would go back"})
	}
	for i := 0; i < len(c.Catalog.Tables) && c.discarded != nil; i++ {
		if t := c.Catalog.Tables[i]; slices.ContainsFunc(t.IDs(), func(id keys.Table) bool { return c.discarded[id] }) {
			refuseFlaw(catalog.Flaw{Text: "the rows of table " + t.Name + " would be discarded"})
		}
	}
	if flaws := c.Catalog.Flaws(); flaws != nil {
		known := old.Flaws()
		for _, flaw := range flaws {
			if !slices.Contains(known, flaw) {
				refuseFlaw(flaw)
			}
		}
	}
}

func refuseFlaw(flaw catalog.Flaw) {
	if flaw.Temporary {
		fail.Unsupported("a lasting object that needs a temporary one (%s)", flaw.Text)
	}
	fail.With(pgerr.Internal, "the statement was refused, since it would damage the catalog: %s", flaw.Text)
}
