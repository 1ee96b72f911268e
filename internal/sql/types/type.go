package types

import (
	"fmt"
	"iter"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"tidewater/internal/base/pgerr"
)

// Type is a SQL type. The zero Type is no type at all. Types can be compared with ==, which tells
// varchar(3) from varchar; Is does not.
type Type struct {
	// OID is PostgreSQL's number for the type.
	OID uint32
	// Mod is PostgreSQL's typmod plus one, so that 0 is no modifier.
	Mod int32
}

// The types, without modifiers.
var (
	Bool         = define(pgtype.BoolOID, pgtype.BoolArrayOID, "bool", "boolean", KindBool, 'B', 1)
	Int2         = define(pgtype.Int2OID, pgtype.Int2ArrayOID, "int2", "smallint", KindInt, 'N', 2)
	Int4         = define(pgtype.Int4OID, pgtype.Int4ArrayOID, "int4", "integer", KindInt, 'N', 4)
	Int8         = define(pgtype.Int8OID, pgtype.Int8ArrayOID, "int8", "bigint", KindInt, 'N', 8)
	Float4       = define(pgtype.Float4OID, pgtype.Float4ArrayOID, "float4", "real", KindFloat, 'N', 4)
	Float8       = define(pgtype.Float8OID, pgtype.Float8ArrayOID, "float8", "double precision", KindFloat, 'N', 8)
	Numeric      = define(pgtype.NumericOID, pgtype.NumericArrayOID, "numeric", "numeric", KindNumeric, 'N', -1)
	Text         = define(pgtype.TextOID, pgtype.TextArrayOID, "text", "text", KindText, 'S', -1)
	Varchar      = define(pgtype.VarcharOID, pgtype.VarcharArrayOID, "varchar", "character varying", KindText, 'S', -1)
	BPChar       = define(pgtype.BPCharOID, pgtype.BPCharArrayOID, "bpchar", "character", KindPadded, 'S', -1)
	Name         = define(pgtype.NameOID, pgtype.NameArrayOID, "name", "name", KindText, 'S', 64)
	QChar        = define(pgtype.QCharOID, pgtype.QCharArrayOID, "char", `"char"`, KindText, 'Z', 1)
	Bytea        = define(pgtype.ByteaOID, pgtype.ByteaArrayOID, "bytea", "bytea", KindBytes, 'U', -1)
	UUID         = define(pgtype.UUIDOID, pgtype.UUIDArrayOID, "uuid", "uuid", KindUUID, 'U', 16)
	Date         = define(pgtype.DateOID, pgtype.DateArrayOID, "date", "date", KindDate, 'D', 4)
	Timestamp    = define(pgtype.TimestampOID, pgtype.TimestampArrayOID, "timestamp", "timestamp without time zone", KindTimestamp, 'D', 8)
	Timestamptz  = define(pgtype.TimestamptzOID, pgtype.TimestamptzArrayOID, "timestamptz", "timestamp with time zone", KindTimestamp, 'D', 8)
	Time         = define(pgtype.TimeOID, pgtype.TimeArrayOID, "time", "time without time zone", KindTimestamp, 'D', 8)
	Inet         = define(pgtype.InetOID, pgtype.InetArrayOID, "inet", "inet", KindBytes, 'I', -1)
	Cidr         = define(pgtype.CIDROID, pgtype.CIDRArrayOID, "cidr", "cidr", KindBytes, 'I', -1)
	Record       = define(pgtype.RecordOID, pgtype.RecordArrayOID, "record", "record", KindRow, 'P', -1)
	Interval     = define(pgtype.IntervalOID, pgtype.IntervalArrayOID, "interval", "interval", KindInterval, 'T', 16)
	JSON         = define(pgtype.JSONOID, pgtype.JSONArrayOID, "json", "json", KindText, 'U', -1)
	JSONB        = define(pgtype.JSONBOID, pgtype.JSONBArrayOID, "jsonb", "jsonb", KindJSON, 'U', -1)
	OID          = define(pgtype.OIDOID, pgtype.OIDArrayOID, "oid", "oid", KindInt, 'N', 4)
	Regclass     = define(2205, 2210, "regclass", "regclass", KindInt, 'N', 4)
	Regtype      = define(2206, 2211, "regtype", "regtype", KindInt, 'N', 4)
	Regnamespace = define(4089, 4090, "regnamespace", "regnamespace", KindInt, 'N', 4)
	Regproc      = define(24, 1008, "regproc", "regproc", KindInt, 'N', 4)
	Regprocedure = define(2202, 2207, "regprocedure", "regprocedure", KindInt, 'N', 4)
	Regoper      = define(2203, 2208, "regoper", "regoper", KindInt, 'N', 4)
	Regoperator  = define(2204, 2209, "regoperator", "regoperator", KindInt, 'N', 4)
	Regrole      = define(4096, 4097, "regrole", "regrole", KindInt, 'N', 4)
	LSN          = define(3220, 3221, "pg_lsn", "pg_lsn", KindBytes, 'U', 8)
	// Bit and Varbit are held as their text.
	Bit    = define(pgtype.BitOID, pgtype.BitArrayOID, "bit", "bit", KindText, 'V', -1)
	Varbit = define(pgtype.VarbitOID, pgtype.VarbitArrayOID, "varbit", "bit varying", KindText, 'V', -1)
	// TID is the type of ctid: see NewTID.
	TID = define(pgtype.TIDOID, pgtype.TIDArrayOID, "tid", "tid", KindBytes, 'U', -1)
	// XID8 is the id of a transaction. A snapshot is held as its text.
	XID8         = define(5069, 271, "xid8", "xid8", KindInt, 'U', 8)
	Snapshot     = define(5038, 5039, "pg_snapshot", "pg_snapshot", KindText, 'U', -1)
	TxidSnapshot = define(2970, 2949, "txid_snapshot", "txid_snapshot", KindText, 'U', -1)
	// ACLItem is a grant, and NodeTree a stored expression, as the system catalogs show them.
	ACLItem  = define(pgtype.ACLItemOID, pgtype.ACLItemArrayOID, "aclitem", "aclitem", KindText, 'U', 12)
	NodeTree = define(194, 0, "pg_node_tree", "pg_node_tree", KindText, 'Z', -1)
	// Unknown is the type of a quoted literal, a NULL or a parameter until its use decides.
	Unknown = define(pgtype.UnknownOID, 0, "unknown", "unknown", KindText, 'X', -2)
	Void    = define(2278, 0, "void", "void", KindText, 'P', 4)
	// A vector is how pg_index lists columns: an array that is subscripted from 0, and shown with spaces.
	Int2Vector = defineVector(22, "int2vector", Int2)
	OIDVector  = defineVector(30, "oidvector", OID)
)

// description is a row of PostgreSQL's pg_type.
type description struct {
	name, display string
	kind          Kind
	category      byte
	length        int16
	elem, array   Type
}

// descriptions is indexed by OID, because codecs ask for a type's kind once a value.
var descriptions [5070]*description

func define(oid, arrayOID uint32, name, display string, kind Kind, category byte, length int16) Type {
	t, array := Type{OID: oid}, Type{OID: arrayOID}
	descriptions[oid] = &description{name: name, display: display, kind: kind, category: category, length: length, array: array}
	if arrayOID != 0 {
		descriptions[arrayOID] = &description{name: "_" + name, display: display + "[]", kind: KindArray, category: 'A', length: -1, elem: t}
	}
	return t
}

func defineVector(oid uint32, name string, elem Type) Type {
	t := define(oid, 0, name, name, KindArray, 'A', -1)
	descriptions[oid].elem = elem
	return t
}

var undescribed = description{name: "???", display: "???"}

func (t Type) describe() *description {
	if t.OID < uint32(len(descriptions)) && descriptions[t.OID] != nil {
		return descriptions[t.OID]
	}
	switch {
	case t.IsEnum():
		return &enumDescription
	case t.HasEnum():
		return &enumArrayDescription
	case t.IsComposite():
		return &compositeDescription
	case t.IsUsers():
		return &compositeArrayDescription
	}
	return &undescribed
}

// ByOID returns the type that PostgreSQL numbers so, if Tidewater has it.
func ByOID(oid uint32) (Type, bool) {
	t := Type{OID: oid}
	return t, t.describe() != &undescribed
}

// All yields every type, arrays too, in the order of their OIDs.
func All() iter.Seq[Type] {
	return func(yield func(Type) bool) {
		for oid, d := range descriptions[:] {
			if d != nil && !yield(Type{OID: uint32(oid)}) {
				return
			}
		}
	}
}

// Is reports whether the types are the same but for modifiers.
func (t Type) Is(u Type) bool { return t.OID == u.OID }

// Base returns the type without its modifier.
func (t Type) Base() Type { return Type{OID: t.OID} }

// Typmod returns the modifier as PostgreSQL's protocol and catalog show it: -1 for none.
func (t Type) Typmod() int32 { return t.Mod - 1 }

// Kind returns the representation of the type's values.
func (t Type) Kind() Kind { return t.describe().kind }

// Name returns the type's name in pg_type, such as int4.
func (t Type) Name() string { return t.describe().name }

// Len returns the type's length in pg_type and in a row description: negative if it varies.
func (t Type) Len() int16 { return t.describe().length }

// Category returns the type's category in pg_type, which guides implicit casts.
func (t Type) Category() byte { return t.describe().category }

// IsArray reports whether t is an array type.
func (t Type) IsArray() bool { return t.Kind() == KindArray }

// IsVector reports whether t is an array whose first subscript is 0.
func (t Type) IsVector() bool { return t == Int2Vector || t == OIDVector }

// IsOfFormat11 reports whether the releases before that format lack the type.
func (t Type) IsOfFormat11() bool {
	if t.IsArray() {
		t = t.Elem()
	}
	return t.IsBits() || t == TID || t == XID8 || t.isSnapshot()
}

// IsInteger reports whether t is smallint, integer or bigint.
func (t Type) IsInteger() bool { return t == Int2 || t == Int4 || t == Int8 }

// Elem returns the type of an array's elements.
func (t Type) Elem() Type {
	if t.IsUsers() && t.OID%2 == 1 {
		return Type{OID: t.OID - 1}
	}
	return Type{OID: t.describe().elem.OID, Mod: t.Mod}
}

// ArrayOf returns the type of arrays of elem.
func ArrayOf(elem Type) (Type, error) {
	array := elem.describe().array
	if elem.IsEnum() || elem.IsComposite() {
		array.OID = elem.OID + 1
	}
	if array.OID == 0 {
		return Type{}, pgerr.New(pgerr.NotSupported, "arrays of %s are not supported", elem)
	}
	return Type{OID: array.OID, Mod: elem.Mod}, nil
}

// Ordered reports whether the type's values can be compared, sorted, grouped and indexed.
func (t Type) Ordered() bool {
	if t.IsArray() {
		t = t.Elem()
	}
	return t != JSON && t != Void && !t.isSnapshot()
}

// String returns the type as format_type shows it, such as character varying(3).
func (t Type) String() string {
	display := t.describe().display
	switch {
	case t.Mod == 0:
		return display
	case t.IsArray():
		return t.Elem().String() + "[]"
	case t.Is(Numeric):
		precision, scale := t.PrecisionAndScale()
		return fmt.Sprintf("numeric(%d,%d)", precision, scale)
	case t.Kind() == KindTimestamp:
		name, zone, _ := strings.Cut(display, " ")
		return fmt.Sprintf("%s(%d) %s", name, t.Typmod(), zone)
	case t.IsBits():
		return fmt.Sprintf("%s(%d)", display, t.Typmod())
	case t.Is(Interval):
		return display + t.intervalModifier()
	}
	return fmt.Sprintf("%s(%d)", display, t.MaxChars())
}
