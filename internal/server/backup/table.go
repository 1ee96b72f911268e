package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/server/admin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/migrate"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// tableBatchesAtOnce is low, since the cluster has clients, whose commits wait behind each batch.
const tableBatchesAtOnce = 2

// tableName says where a table is, in a way that means the same in any cluster.
type tableName struct{ Database, Schema, Name string }

func (n tableName) String() string { return n.Database + "." + n.Schema + "." + n.Name }

// with reads a name as SQL does, and takes the parts that it lacks from n.
func (n tableName) with(text string) (tableName, error) {
	given, ok := parse.SplitNames(text, '.')
	if !ok || len(given) == 0 || len(given) > 3 || slices.Contains(given, "") {
		return n, fmt.Errorf("%q is not a name like table, schema.table or database.schema.table", text)
	}
	parts := append([]string{n.Database, n.Schema}[:3-len(given)], given...)
	return tableName{parts[0], parts[1], parts[2]}, nil
}

// namespace returns the table's schema, if a catalog has that.
func (n tableName) namespace(c *catalog.Catalog) (in catalog.Namespace, exists bool) {
	d := c.DatabaseNamed(n.Database)
	if d == nil || d.Schema(n.Schema) == nil {
		return in, false
	}
	in = catalog.Namespace{Database: d.OID, Schema: n.Schema}
	return in, !in.Temporary()
}

// tableCopy describes a table that is to be brought back. It has only what it takes to read the rows, since all else may depend
// on functions, sequences, tables and roles that the cluster no longer has.
type tableCopy struct {
	To tableName
	// Staging is the table's name until it has all its rows.
	Staging   string
	Columns   []catalog.Column
	Dropped   []types.DroppedColumn
	Key       []int
	Enums     []*catalog.Enum
	RowFormat wire.Format
	// KeepsName says that it is to have the name that it had.
	KeepsName bool
	// History is the backup's. Objects has the names that the rows' OIDs had there, in columns such as a regclass.
	History History
	Objects map[uint32]string
}

// describeTable also returns the ids under which the image has the table's rows.
func describeTable(m image, selection Selection) (*tableCopy, map[keys.Table]bool, error) {
	c, err := migrate.DecodeCatalog(m.catalog)
	if err != nil {
		return nil, nil, err
	}
	from, err := tableName{Database: catalog.DefaultDatabase, Schema: catalog.PublicSchema}.with(selection.Table)
	if err != nil {
		return nil, nil, err
	}
	in, _ := from.namespace(c)
	t := c.Table(in, from.Name)
	if t == nil {
		return nil, nil, fmt.Errorf("there was no table %s as of %s", from, moment(m.taken))
	}
	if t.Unpopulated {
		return nil, nil, fmt.Errorf("the materialized view %s had not been populated as of %s, so the backup has no rows of it", from, moment(m.taken))
	}
	if column := staleColumn(append(slices.Clip(c.PartitionsOf(t)), t)); column != "" {
		return nil, nil, fmt.Errorf("the column %s of %s was computed as it was read, and its rows may hold other values; "+
			"restore all of the backup into a new cluster, and copy the table from there", column, from)
	}
	to, err := from.with(cmp.Or(selection.As, selection.Table))
	// Only the same restore finds what an interrupted one has left.
	sum := sha256.Sum256(fmt.Append(nil, m.id, t.ID, to))
	copied := &tableCopy{To: to, Staging: fmt.Sprintf("%s%x", catalog.StagingPrefix, sum[:8]), Dropped: t.Dropped, Key: t.Key, RowFormat: c.RowFormat}
	copied.KeepsName, copied.History = to.Schema == from.Schema && to.Name == from.Name, m.history
	for _, column := range t.Columns {
		copied.Columns = append(copied.Columns, catalog.Column{
			Name: column.Name, Type: column.Type, Collation: column.Collation, NotNull: column.NotNull, Missing: column.Missing,
		})
		if e := c.EnumOf(column.Type); e != nil {
			copied.Enums = append(copied.Enums, e)
		}
	}
	ids := map[keys.Table]bool{t.ID: true}
	for _, p := range c.PartitionsOf(t) {
		if ids[p.ID] = true; !copied.takesRowsOf(p) {
			return nil, nil, fmt.Errorf("the partition %s keeps its rows otherwise than the rest of %s; restore the partitions one at a time", p.Name, from)
		}
	}
	if err == nil {
		copied.Objects, err = objectsNamedBy(m, c, append(slices.Clip(c.PartitionsOf(t)), t))
	}
	return copied, ids, err
}

// staleColumn names a column whose values only the backup's own functions and OIDs can give, if the tables have one.
func staleColumn(tables []*catalog.Table) string {
	for _, t := range tables {
		if i := slices.IndexFunc(t.Columns, func(column catalog.Column) bool { return column.Stale }); i >= 0 {
			return t.Columns[i].Name
		}
	}
	return ""
}

// takesRowsOf reports whether a partition's rows can be read as the copy's. Some may lack a column that was added later.
func (p *tableCopy) takesRowsOf(partition *catalog.Table) bool {
	for i, column := range partition.Columns {
		if own := &p.Columns[i]; own.Missing == nil {
			own.Missing = column.Missing
		} else if column.Missing != nil && !slices.Equal(own.Missing, column.Missing) {
			return false
		}
	}
	return slices.Equal(p.Key, partition.Key) && slices.Equal(p.Dropped, partition.Dropped)
}

// keyOf returns a stored row's key in the copy. Hidden keys are unique only within their partition: a table that was restored
// has those of its original, and may have been attached beside it. So each partition's are moved to a part of their own.
func (p *tableCopy) keyOf(old keys.Key, id keys.Table, partitioned bool) keys.Key {
	if len(p.Key) > 0 || !partitioned {
		return old.In(id)
	}
	hidden := slices.Clone(old.Columns())
	mask := sha256.Sum256(fmt.Append(nil, uint32(old.Table())))
	random := hidden[len(hidden)/2:] // The first half is a time.
	subtle.XORBytes(random, random, mask[:])
	return keys.Append(nil, id, hidden)
}

// restoreTable loads one table of an image into a cluster that is in use.
func restoreTable(ctx context.Context, client *admin.Client, m image, selection Selection, log io.Writer) error {
	copied, oldIDs, err := describeTable(m, selection)
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	description, err := json.Marshal(copied)
	if err != nil {
		return err
	}
	answer, err := beginRestore(ctx, client, "/restore/table/0/", description)
	if err != nil {
		return err
	}
	newID, err := strconv.ParseUint(string(answer), 10, 32)
	if err != nil {
		return fmt.Errorf("%s does not answer as a Tidewater node would", client.Host())
	}
	table := image{m.header, func(visit func(*batch) error) error {
		out := batcher{visit: visit}
		err := m.each(func(b *batch) (err error) {
			for _, r := range b.rows {
				if err == nil && oldIDs[r.key.Table()] {
					err = out.add(copied.keyOf(r.key, keys.Table(newID), len(oldIDs) > 1), r.value)
				}
			}
			return err
		})
		if err != nil {
			return err
		}
		return out.flush()
	}}
	if err := table.load(ctx, client, fmt.Sprintf("/restore/table/%d/", newID), tableBatchesAtOnce, description, log); err != nil {
		return fmt.Errorf("%w; to give it up, drop the table %s", err, copied.Staging)
	}
	fmt.Fprintf(log, "%s has the rows, the columns and the primary key. It has no other indexes or constraints, and no partitions, defaults, triggers or grants.\n", copied.To)
	return nil
}
