package backup

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/migrate"
	"tidewater/internal/txn"
)

// One table comes back into a cluster that is in use by the same three steps as a whole backup:
//
//  1. begin creates it under a staging name, and answers with its id.
//  2. Each batch writes rows under that id, if the table is still as begin made it.
//  3. finish gives it its name.
//
// So the name never shows a part of the rows. The staging table is an ordinary one, so a backup that is taken meanwhile
// has its rows, and what an interrupted restore leaves can be dropped. But SQL refuses to write to it.

const (
	// maxName is the longest name that SQL can spell.
	maxName = 63

	errStagingDisturbed = refusal("the table that was being filled has been changed, emptied or dropped")
)

// RestoreTable carries out one step. The request's path has the values id, which is 0 for the first, and step.
func (s Server) RestoreTable(w http.ResponseWriter, r *http.Request) {
	step, ok := readStep(w, r, s.parseTableStep)
	if !ok {
		return
	}
	result, err := s.transact(r.Context(), txn.Options{Bulk: true}, func(tx txn.Tx) ([]byte, error) {
		c, err := s.admit(tx, txn.Guard)
		if err != nil {
			return nil, err
		}
		return step(tx, c)
	})
	answer(w, err)
	_, _ = w.Write(result) // It fails only if the client has gone.
}

func (s Server) parseTableStep(name, idText string, body []byte) (func(txn.Tx, *catalog.Catalog) ([]byte, error), error) {
	number, err := strconv.ParseUint(idText, 10, 32)
	id, copied, b := keys.Table(number), new(tableCopy), new(batch)
	switch {
	case err != nil:
	case name == "begin":
		return func(tx txn.Tx, c *catalog.Catalog) ([]byte, error) { return copied.begin(tx, c, historyOf(s.Epoch())) }, json.Unmarshal(body, copied)
	case name == "rows":
		return func(tx txn.Tx, c *catalog.Catalog) ([]byte, error) { return nil, fillTable(tx, c, id, b) }, wire.Decode(body, b)
	case name == "finish":
		return func(tx txn.Tx, c *catalog.Catalog) ([]byte, error) { return nil, copied.finish(tx, c, id) }, json.Unmarshal(body, copied)
	}
	return nil, errors.New("this is no step of `tidewater restore --table`")
}

func (p *tableCopy) begin(tx txn.Tx, c *catalog.Catalog, history History) ([]byte, error) {
	in, exists := p.To.namespace(c)
	switch {
	case c.Format < wire.Spoken.Oldest:
		return nil, refusal("the cluster has yet to convert its catalog to this release's format; try again in a few seconds")
	case !exists:
		return nil, refusal(fmt.Sprintf("the cluster has no schema %s in a database %s; create it, or give another with --as", p.To.Schema, p.To.Database))
	case migrate.RowsDiffer(p.RowFormat, c.RowFormat):
		return nil, refusal("the backup's rows have another format than the cluster's; restore all of it into a new cluster, and copy the table from there")
	}
	if err := p.checkName(c, in); err != nil {
		return nil, err
	}
	if err := p.checkObjects(c, history); err != nil {
		return nil, err
	}
	if t := c.Table(in, p.Staging); isStaging(t) {
		return fmt.Append(nil, uint32(t.ID)), nil
	} else if c.HasRelation(in, p.Staging) || c.Enum(in, p.Staging) != nil {
		return nil, refusal(fmt.Sprintf("%v; drop %s, and run the restore again", errStagingDisturbed, p.Staging))
	}
	t := &catalog.Table{ID: c.NewID(), OID: c.NewOID(), Namespace: in, Name: p.Staging, Owner: catalog.Founder, Columns: slices.Clone(p.Columns), Key: p.Key}
	t.Dropped, t.Comment = p.Dropped, t.StagingComment()
	if len(t.Key) > 0 {
		t.KeyName, t.KeyOID = freeKeyName(c, t), c.NewOID()
	}
	for i := range t.Columns {
		if err := p.findEnum(c, in.Database, &t.Columns[i]); err != nil {
			return nil, err
		}
	}
	c.Tables = append(c.Tables, t)
	return fmt.Append(nil, uint32(t.ID)), publish(tx, c, t)
}

func (p *tableCopy) checkName(c *catalog.Catalog, in catalog.Namespace) error {
	if c.HasRelation(in, p.To.Name) || c.Enum(in, p.To.Name) != nil {
		return refusal(fmt.Sprintf("%s already exists, and a restore replaces nothing; give another name with --as", p.To))
	}
	// A subscriber copies a table that is new to it. But it may have one of the old name, and is sent none of these rows.
	trial := catalog.Catalog{Databases: c.Databases, Publications: c.Publications, Tables: []*catalog.Table{{Namespace: in, Name: p.To.Name}}}
	if trial.SetOutlets(); p.KeepsName && trial.Tables[0].Published() {
		return refusal(fmt.Sprintf("%s would be in the publication %s, whose subscribers would silently lack its rows; "+
			"give another name with --as, and copy the rows from there with INSERT", p.To, trial.Tables[0].Replication.Outlets[0].Publication))
	}
	return nil
}

// findEnum gives a column the cluster's own enum of the same name. A stored value has its label and its rank, so those must agree.
func (p *tableCopy) findEnum(c *catalog.Catalog, database uint32, column *catalog.Column) error {
	old := (&catalog.Catalog{Enums: p.Enums}).EnumOf(column.Type)
	if old == nil {
		return nil
	}
	e := c.Enum(catalog.Namespace{Database: database, Schema: old.Schema}, old.Name)
	differs := func(l catalog.Label) bool {
		i := e.Label(l.Name)
		return i < 0 || e.Labels[i].Rank != l.Rank
	}
	if e == nil || slices.ContainsFunc(old.Labels, differs) {
		return refusal(fmt.Sprintf("the column %s needs the type %s.%s with the labels that it had; create it as it was, or restore all of the backup into a new cluster",
			column.Name, old.Schema, old.Name))
	}
	column.Type.OID += e.OID - old.OID // An array's OID follows its enum's.
	return nil
}

func freeKeyName(c *catalog.Catalog, t *catalog.Table) string {
	for n, end := 1, "_pkey"; ; n, end = n+1, fmt.Sprint("_pkey", n) {
		name := strings.ToValidUTF8(t.Name[:min(len(t.Name), maxName-len(end))], "") + end
		if !c.HasRelation(t.Namespace, name) {
			return name
		}
	}
}

func tableByID(c *catalog.Catalog, id keys.Table) *catalog.Table {
	return catalog.Find(c.Tables, func(t *catalog.Table) bool { return t.ID == id })
}

// isStaging reports whether rows may be put into a table as they are. They would bypass an index or a constraint.
// Any role can imitate the name and the comment, so the table must also be one that only superusers can read.
func isStaging(t *catalog.Table) bool {
	if t == nil || !t.Staging() || t.Owner != catalog.Founder || len(t.Grants) > 0 || t.Bound != nil {
		return false
	}
	return len(t.Indexes)+len(t.Checks)+len(t.ForeignKeys) == 0 && t.Successor == nil
}

func fillTable(tx txn.Tx, c *catalog.Catalog, id keys.Table, b *batch) error {
	if !isStaging(tableByID(c, id)) {
		return errStagingDisturbed
	}
	if slices.ContainsFunc(b.rows, func(r row) bool { return r.key.Table() != id }) {
		return refusal("the batch has rows of another table")
	}
	return insertRows(tx, b)
}

func (p *tableCopy) finish(tx txn.Tx, c *catalog.Catalog, id keys.Table) error {
	t := tableByID(c, id)
	if t != nil && t.Name == p.To.Name {
		return nil
	} else if !isStaging(t) {
		return errStagingDisturbed
	}
	if err := p.checkName(c, t.Namespace); err != nil {
		return err
	}
	staging := *t
	if err := tx.Write(keys.Insert, catalog.FormerKey(t.ID, t.Renamings), catalog.Encode(t)); err != nil {
		return err
	}
	if c.Format >= wire.Format10 { // The change feed has shown the rows under the staging name.
		if err := tx.Write(keys.Delete, keys.Redefinition{Table: t.ID, Kind: keys.Altered}.Key(), nil); err != nil {
			return err
		}
	}
	if t.Name, t.Comment, t.Renamings = p.To.Name, "", t.Renamings+1; len(t.Key) > 0 {
		t.KeyName = freeKeyName(c, t)
	}
	c.SetOutlets()
	return publish(tx, c, &staging, t)
}

// publish stores a catalog in which only some tables' names have a new meaning, and so aborts nobody who uses others.
func publish(tx txn.Tx, c *catalog.Catalog, tables ...*catalog.Table) error {
	var changed []keys.Definition
	for _, t := range tables {
		if changed = append(changed, catalog.RelationName(t.Name).Definitions(t.Namespace)...); t.KeyName != "" {
			changed = append(changed, catalog.RelationName(t.KeyName).Definitions(t.Namespace)...)
		}
	}
	op := keys.Update
	if version, err := tx.Get(keys.SchemaVersion, txn.Guard); err != nil {
		return err
	} else if version == nil {
		op = keys.Insert
	}
	return catalog.Write(tx, op, rand.Text(), c, changed)
}
