// Package catalog defines what the database knows of its tables and functions, and how it is stored.
//
// The whole catalog is one row. A second, small row, keys.SchemaVersion, holds a random id of it.
// Every transaction reads the id, and a node reads and compiles the catalog itself only when it meets
// an id that is new to it. What a transaction is checked for is finer: see definition.go.
package catalog

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// RetiredKey is the row that holds the last definition of a table that has been dropped, emptied or
// rewritten. The change feed needs it to show the table's old commits.
func RetiredKey(id keys.Table) keys.Key {
	return keys.Append(nil, keys.CatalogTable, binary.BigEndian.AppendUint32(nil, uint32(id)))
}

// FormerKey is the row that holds a table's definition from before its renaming number n, counted from 0. The
// row's version tells the change feed until when those names held.
func FormerKey(id keys.Table, n int) keys.Key {
	return binary.BigEndian.AppendUint32(RetiredKey(id), uint32(n))
}

// RefreshKey is the row that each refresh of a materialized view writes, from format 10 on.
func RefreshKey(oid uint32) keys.Key {
	return keys.Append(nil, keys.CatalogTable, binary.BigEndian.AppendUint32([]byte("refresh "), oid))
}

// Catalog is every definition in the database. One that has been published never changes: a schema
// change edits a Clone. Expressions are kept as SQL text.
type Catalog struct {
	// Format is that of the definitions, and RowFormat that of all other rows. Both are 0 before format 9. Only package migrate raises them.
	Format    wire.Format `json:",omitempty"`
	RowFormat wire.Format `json:",omitempty"`
	// FormerFormat is the one from which Format last rose, if that was to 12 or later.
	FormerFormat wire.Format `json:",omitempty"`

	NextID  keys.Table
	NextOID uint32
	// Taken counts the ids or OIDs that each role's connections have taken, by its OID.
	Taken      map[uint32]int64 `json:",omitempty"`
	Databases  []*Database
	Tables     []*Table         `json:",omitempty"`
	Functions  []*Function      `json:",omitempty"`
	Sequences  []*Sequence      `json:",omitempty"`
	Views      []*View          `json:",omitempty"`
	Enums      []*Enum          `json:",omitempty"`
	Extensions []*Extension     `json:",omitempty"`
	Defaults   []*DefaultGrants `json:",omitempty"`
	Roles      []*Role          `json:",omitempty"`
	Settings   []Setting        `json:",omitempty"`
	// FormerNameSpaces has, by a role's OID, the spaces of transactions' names that it has left. It is of format 12.
	FormerNameSpaces map[uint32][]string `json:",omitempty"`
	// NameEra counts the changes that gave a space to a role under which logins had gone by their own. BorrowedUntil has the era
	// that began so, by that role's OID. Both are of format 12.
	NameEra       int            `json:",omitempty"`
	BorrowedUntil map[uint32]int `json:",omitempty"`
	// Narrowings has the number of the last that concerned an object of each owner, by its OID. 0 stands for all others. It is of format 12.
	Narrowings map[uint32]int `json:",omitempty"`
	// Publications are those of all databases.
	Publications []*Publication `json:",omitempty"`
	// System has the grants on the cluster's own objects.
	System map[string]Grants `json:",omitempty"`
	// Naming says how the texts name things.
	Naming Naming `json:",omitempty"`
}

// Naming is a way in which stored texts name functions. A catalog that has an earlier one is converted before it is used.
type Naming uint8

// The ways, of which the first was not yet recorded.
const (
	// BySchema has the schema and the name of a user's function, which leaves its overloads to chance.
	BySchema Naming = iota
	// Bare has only the name, as it was written when a cluster had one schema.
	Bare
	// ByOID has its OID too.
	ByOID
)

// Table is a table with its constraints and indexes.
type Table struct {
	// ID changes when the table is emptied or rewritten, and OID never does.
	ID  keys.Table
	OID uint32
	Namespace
	Name    string
	Owner   string
	Grants  Grants `json:",omitempty"`
	Columns []Column
	// Dropped has, in order, the former columns whose values may still lie in rows.
	Dropped []types.DroppedColumn `json:",omitempty"`
	// Key lists the primary key's columns. A table without one gives each row a hidden key.
	Key         []int         `json:",omitempty"`
	KeyName     string        `json:",omitempty"`
	KeyOID      uint32        `json:",omitempty"`
	Checks      []Check       `json:",omitempty"`
	Indexes     []*Index      `json:",omitempty"`
	ForeignKeys []*ForeignKey `json:",omitempty"`
	// Triggers are in the order of their names.
	Triggers []*Trigger `json:",omitempty"`
	// Partitioning is set on a partitioned table, and Bound on a partition: see partition.go.
	Partitioning *Partitioning `json:",omitempty"`
	Bound        *Bound        `json:",omitempty"`
	// Materialized is set on a materialized view, and has only a Query and its Uses. It is Unpopulated after WITH NO DATA.
	Materialized *View `json:",omitempty"`
	Unpopulated  bool  `json:",omitempty"`
	// KeyInherits is Index.Inherits, for the primary key.
	KeyInherits uint32 `json:",omitempty"`
	// TriggersOff is set by DISABLE TRIGGER ALL. The table's writers then ignore the foreign keys that there were.
	TriggersOff bool     `json:",omitempty"`
	OnCommit    OnCommit `json:",omitempty"`
	Comment     string   `json:",omitempty"`
	// Comments has those on its indexes, constraints and triggers, by their OIDs.
	Comments map[uint32]string `json:",omitempty"`
	// Unlogged keeps it out of all publications, since format 10. Its rows are as durable as any.
	Unlogged bool `json:",omitempty"`
	// Replication says how its changes go out.
	Replication Replication `json:",omitzero"`
	// RewrittenFrom is the ID from which ALTER TABLE last copied all its rows. The definition that was then retired has the new one as RewrittenTo.
	RewrittenFrom keys.Table `json:",omitempty"`
	RewrittenTo   keys.Table `json:",omitempty"`
	// Renamings counts the changes of its own or its columns' names under this ID, and of how it is published: see FormerKey.
	Renamings int `json:",omitempty"`
	// LastIndex is the id last given to an index under this ID, or 0.
	LastIndex keys.Table `json:",omitempty"`

	// Successor is a copy of the table under a new primary key, which is being filled. Every write is
	// made to both.
	Successor *Table `json:",omitempty"`
	// Predecessor and Progress are set on a table that is or was a Successor. Commits that write
	// either only copied rows into it. See Index.Progress.
	Predecessor keys.Table `json:",omitempty"`
	Progress    keys.Table `json:",omitempty"`
	// Builder tells which process fills a Successor.
	Builder string `json:",omitempty"`
}

// OnCommit is what becomes of a temporary table when a transaction of its connection commits.
type OnCommit uint8

// The choices of OnCommit.
const (
	PreserveRows OnCommit = iota
	DeleteRows
	DropTable
)

// Column is a column of a table.
type Column struct {
	Name      string
	Type      types.Type
	Collation Collation `json:",omitempty"`
	NotNull   bool      `json:",omitempty"`
	Default   string    `json:",omitempty"`
	// A column has at most one of a Default, an Identity and an expression by which it is Generated.
	Identity  Identity `json:",omitempty"`
	Generated string   `json:",omitempty"`
	// Stale says that an earlier release, or a template, may have generated other values for the same rows: see plan/stale.go.
	Stale bool `json:",omitempty"`
	// Missing is the value, by types.AppendValue, in rows that are older than the column.
	Missing []byte `json:",omitempty"`
	Comment string `json:",omitempty"`
}

// Check is a CHECK constraint.
type Check struct {
	OID        uint32 `json:",omitempty"`
	Name, Expr string
	// NotValid says that the rows which are older than the constraint have not been checked.
	NotValid bool `json:",omitempty"`
	// Doubted says that rows have passed it under the meanings of an earlier format, and have yet to be tested again.
	Doubted bool `json:",omitempty"`
}

// Index is a secondary index. An entry's value is its row's key. Its own key is the indexed columns,
// followed by the row's key unless the index is unique and none of them is NULL.
type Index struct {
	ID      keys.Table
	OID     uint32
	Name    string
	Columns []IndexColumn
	Where   string `json:",omitempty"`
	Unique  bool   `json:",omitempty"`
	// NullsEqual is NULLS NOT DISTINCT.
	NullsEqual bool `json:",omitempty"`
	// Hash and Include say how it was declared, as does a column's Class. They are only shown.
	Hash    bool  `json:",omitempty"`
	Include []int `json:",omitempty"`
	// Constraint says that the index was declared as a UNIQUE constraint.
	Constraint bool `json:",omitempty"`
	// Inherits is set on a partition's copy of an index of its table, and is the OID of that index.
	Inherits uint32 `json:",omitempty"`
	// Deferral is set on a deferrable UNIQUE constraint. Such an index is not Unique, since it must hold duplicates for a time.
	Deferral Deferral `json:",omitempty"`
	// Sparse says that rows in which its one column is NULL have no entry. An index that is added with
	// its column is made so, and then starts empty.
	Sparse bool `json:",omitempty"`
	// Stale says that an earlier release may have computed other entries for the same rows. It is neither read nor
	// written, and if it is Unique, a write that needs it is refused.
	Stale bool `json:",omitempty"`
	// ByRow is set if the index calls a user's function, which may not give the same value twice: it can be replaced, or go
	// by its caller's search path. It is the id of a table that has, under the key of each row with an entry, that entry's key.
	// An index that an earlier release made has none.
	ByRow keys.Table `json:",omitempty"`
	// Progress is set while the index is being filled, when it is written but not read. It is the id
	// of a table in which the build may mark the rows that it has done: see exec.Build.
	Progress keys.Table `json:",omitempty"`
	// Builder then tells which process fills it.
	Builder string `json:",omitempty"`
}

// Exists reports whether the index has been published. Until then it has no name, and no effect.
func (x *Index) Exists() bool { return x.Progress == 0 }

// IsComputed reports whether the index has an expression or a predicate.
func (x *Index) IsComputed() bool {
	return x.Where != "" || slices.ContainsFunc(x.Columns, func(c IndexColumn) bool { return c.Expr != "" })
}

// IDs returns all those under which the index has keys.
func (x *Index) IDs() []keys.Table {
	return slices.DeleteFunc([]keys.Table{x.ID, x.ByRow, x.Progress}, func(id keys.Table) bool { return id == 0 })
}

// Builders returns those of all the indexes and successors that are being filled.
func (c *Catalog) Builders() (names []string) {
	for _, t := range c.Tables {
		if t.Successor != nil {
			names = append(names, t.Successor.Builder)
		}
		for _, index := range t.Indexes {
			if !index.Exists() {
				names = append(names, index.Builder)
			}
		}
	}
	return names
}

// IndexColumn is a column of the table, or an expression if Expr is set.
type IndexColumn struct {
	Ordinal int
	Expr    string      `json:",omitempty"`
	Order   types.Order `json:",omitzero"`
	Class   string      `json:",omitempty"`
}

// Function is a function or a procedure.
type Function struct {
	OID uint32
	Namespace
	Name     string
	Owner    string
	Grants   Grants `json:",omitempty"`
	Language string
	Body     string
	// Bound says that the body was written as RETURN, and is stored as a view's query is.
	Bound bool    `json:",omitempty"`
	Args  []Param `json:",omitempty"`
	// Variadic says that a call may list the elements of the last of Args. It is set only from format 11.
	Variadic bool `json:",omitempty"`
	// Results has the output parameters, or the columns of a table's row, or one nameless value.
	Results []Param
	// Outputs says that Results are parameters, which the body sees as variables.
	Outputs bool `json:",omitempty"`
	Set     bool `json:",omitempty"`
	Strict  bool `json:",omitempty"`
	// ReturnsTable says that the outputs were declared by RETURNS TABLE. RowType is the OID of the relation whose rows it returns.
	ReturnsTable bool   `json:",omitempty"`
	RowType      uint32 `json:",omitempty"`
	// Trigger says that it RETURNS trigger. Its one result is then a record.
	Trigger bool `json:",omitempty"`
	// Volatility is "volatile", "stable" or "immutable".
	Volatility      string
	Procedure       bool `json:",omitempty"`
	SecurityDefiner bool `json:",omitempty"`
	// SearchPath is nil if the body goes by its caller's.
	SearchPath *string `json:",omitempty"`
	// Settings are its other SET clauses.
	Settings []FunctionSetting `json:",omitempty"`
	Comment  string            `json:",omitempty"`
	// Extension is the OID of the one that it is a member of, or 0.
	Extension uint32 `json:",omitempty"`
}

// MaxArguments is as in PostgreSQL, whose tools count on it.
const MaxArguments = 100

// Param is an argument or a result of a function.
type Param struct {
	Name    string `json:",omitempty"`
	Type    types.Type
	Default string `json:",omitempty"`
	// Table is set on an output of the type record, which is a row of that table.
	Table uint32 `json:",omitempty"`
	// Number counts from 1 through the parameters as they were declared, inputs and outputs together. An INOUT
	// parameter is an argument and a result of one Number. It is 0 if an earlier version made the function.
	Number int `json:",omitempty"`
}

// Parameter is an argument, an output, or both.
type Parameter struct {
	Param
	// Arg and Result are its places in the function's lists, or -1.
	Arg, Result int
}

// Parameters returns the parameters in the order of their declaration. If that was not kept, the inputs come
// first, as far as the order of the outputs allows.
func (f *Function) Parameters() (all []Parameter) {
	outputs, next := f.Results, 0
	if !f.Outputs {
		outputs = nil
	}
	takeOutputs := func(end int) {
		for ; next < end; next++ {
			all = append(all, Parameter{outputs[next], -1, next})
		}
	}
	for i, p := range f.Args {
		result := slices.IndexFunc(outputs, func(q Param) bool { return q.Number == p.Number && (p.Number > 0 || p.Name != "" && q.Name == p.Name) })
		if result >= 0 {
			takeOutputs(result)
			next++
		}
		all = append(all, Parameter{p, i, result})
	}
	takeOutputs(len(outputs))
	slices.SortStableFunc(all, func(a, b Parameter) int { return a.Number - b.Number })
	return all
}

// ReturnsRow reports whether a call gives a row, and not one value.
func (f *Function) ReturnsRow() bool {
	return len(f.Results) > 1 || !f.Outputs && f.Results[0].Name != ""
}

// Empty returns the catalog of a new cluster.
func Empty() *Catalog {
	return &Catalog{
		Format: wire.Spoken.Oldest, RowFormat: wire.Spoken.Oldest, Naming: ByOID,
		NextID: keys.FirstUserTable, NextOID: types.FirstUserOID, Databases: firstDatabases(), System: map[string]Grants{StatusFunction: {}},
	}
}

// Encode returns the stored form of a Catalog or a Table.
func Encode[T Catalog | Table](v *T) []byte { return marshal(v) }

func marshal(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err) // The definitions are plain data.
	}
	return data
}

// Decode reads what Encode wrote.
func Decode[T Catalog | Table](data []byte) (*T, error) {
	v := new(T)
	if err := json.Unmarshal(data, v); err != nil {
		return nil, fmt.Errorf("the stored catalog is corrupt: %w", err)
	}
	return v, nil
}

// NewID returns an id that begins a family.
func (c *Catalog) NewID() keys.Table {
	if c.idsLeft() == 0 {
		fail.With(pgerr.LimitExceeded, "the cluster has used up its ids for tables and indexes; load a pg_dump of it into a new one")
	}
	if c.NextID == keys.LastFamily+1 {
		c.NextID = keys.FirstLoneTable
	}
	c.NextID++
	return c.NextID - 1
}

// NewIndexID returns an id for an index, in its table's family if there is room.
func (c *Catalog) NewIndexID(t *Table) keys.Table {
	var ok bool
	if t.LastIndex, ok = cmp.Or(t.LastIndex, t.ID).Sibling(); !ok {
		t.LastIndex = c.NewID()
	}
	return t.LastIndex
}

// NewOID returns a number by which clients can know an object.
func (c *Catalog) NewOID() uint32 {
	if c.NextOID >= lastOID {
		fail.With(pgerr.LimitExceeded, "the cluster has used up its OIDs; load a pg_dump of it into a new one")
	}
	c.NextOID++
	return c.NextOID - 1
}

// Table returns the table of that name, or nil.
func (c *Catalog) Table(in Namespace, name string) *Table {
	for _, t := range c.Tables {
		if t.Name == name && t.Namespace == in {
			return t
		}
	}
	return nil
}

// Index returns the table that has an index of that name, or nil. The index is nil for a primary key.
func (c *Catalog) Index(in Namespace, name string) (*Table, *Index) {
	for _, t := range c.Tables {
		if t.Namespace != in {
			continue
		}
		if t.KeyName == name {
			return t, nil
		}
		for _, index := range t.Indexes {
			if index.Name == name && index.Exists() {
				return t, index
			}
		}
	}
	return nil, nil
}

// HasRelation reports whether a table, a view, a sequence or an index has the name: they share one name space.
func (c *Catalog) HasRelation(in Namespace, name string) bool {
	_, found := c.Relation(in, name)
	return found
}

// Relation returns the relation of a name. An index has its table's owner and grants.
func (c *Catalog) Relation(in Namespace, name string) (o Object, found bool) {
	if t := c.Table(in, name); t != nil {
		return t.Object(), true
	}
	if v := c.View(in, name); v != nil {
		return v.Object(), true
	}
	if s := c.Sequence(in, name); s != nil {
		return s.Object(), true
	}
	t, index := c.Index(in, name)
	if t == nil {
		return o, false
	}
	o = t.Object()
	if o.Kind, o.Name, o.OID = "index", name, t.KeyOID; index != nil {
		o.OID = index.OID
	}
	return o, true
}

// ColumnsOf returns the columns of a table or a view, or nil.
func (c *Catalog) ColumnsOf(oid uint32) []Column {
	if t := c.TableByOID(oid); t != nil {
		return t.Columns
	}
	if v := Find(c.Views, func(v *View) bool { return v.OID == oid }); v != nil {
		return v.Columns
	}
	return nil
}

// ResultsOf returns those of a function that returns the rows of a table or a view.
func (c *Catalog) ResultsOf(oid uint32) (results []Param) {
	for _, column := range c.ColumnsOf(oid) {
		results = append(results, Param{Name: column.Name, Type: column.Type})
	}
	return results
}

// Function returns the function of that name and those arguments, or nil.
func (c *Catalog) Function(in Namespace, name string, args []types.Type) *Function {
	return Find(c.Functions, func(f *Function) bool { return f.Name == name && f.Namespace == in && slices.Equal(f.ArgTypes(), args) })
}

// Column returns the ordinal of the column of that name, or -1.
func (t *Table) Column(name string) int {
	return slices.IndexFunc(t.Columns, func(c Column) bool { return c.Name == name })
}

// Codec returns the encoding of the table's rows.
func (t *Table) Codec() (*types.RowCodec, error) {
	columns := make([]types.Column, len(t.Columns))
	for i, c := range t.Columns {
		columns[i].Type = c.Type
		if c.Missing != nil {
			var err error
			if columns[i].Missing, _, err = types.DecodeValue(c.Missing); err != nil {
				return nil, err
			}
		}
	}
	return types.NewRowCodec(columns, t.Key, t.Dropped...), nil
}

// DropColumn takes a column out, in such a way that the rows can stay as they are.
func (t *Table) DropColumn(ordinal int) {
	place := len(t.Dropped)
	for ; place > 0 && t.Dropped[place-1].Before > ordinal; place-- {
		t.Dropped[place-1].Before--
	}
	t.Dropped = slices.Insert(t.Dropped, place, types.DroppedColumn{Before: ordinal, Kind: t.Columns[ordinal].Type.Kind()})
	t.Columns = slices.Delete(t.Columns, ordinal, ordinal+1)
}

// ArgTypes returns the types that, with its name, identify the function.
func (f *Function) ArgTypes() []types.Type {
	list := make([]types.Type, len(f.Args))
	for i, arg := range f.Args {
		list[i] = arg.Type
	}
	return list
}

// ReturnsVoid reports whether the function has no result.
func (f *Function) ReturnsVoid() bool { return f.Results[0].Type == types.Void }
