package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// throughBits compiles text::bit(n)::integer or bigint while a node may lack the type bit. It is given the inner cast, and
// returns nil for any other.
func (u *Unit) throughBits(inner *pg.TypeCast, to types.Type, s *scope) *expr {
	if !u.castsThroughBits(inner) || to != types.Int4 && to != types.Int8 {
		return nil
	}
	bits, text := bitsOf(inner), u.expr(inner.Arg, s)
	if text.typ != types.Unknown && text.typ.Category() != types.Text.Category() {
		fail.Unsupported("a cast of %s to bit, before the upgrade is finalized,", text.typ)
	}
	return u.apply(builtin.IntegerOfBits(bits, to), text)
}

// castsThroughBits reports whether that is so for a cast, which may be nil. bitsOf then returns its type.
func (u *Unit) castsThroughBits(cast *pg.TypeCast) bool {
	name := cast.GetTypeName()
	isBits := slices.Equal(parse.Names(name.GetNames()), []string{catalog.CatalogSchema, "bit"}) && len(name.Typmods) == 1 && len(name.ArrayBounds) == 0
	return isBits && u.schema.before(wire.Format11)
}

func bitsOf(cast *pg.TypeCast) types.Type {
	return fail.Must(types.Lookup("bit", []int32{cast.TypeName.Typmods[0].GetAConst().GetIval().GetIval()}, false))
}
