package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// throughBits compiles text::bit(n)::integer or bigint, whose inner cast is given. It returns nil for any other cast.
func (u *Unit) throughBits(inner *pg.TypeCast, to types.Type, s *scope) *expr {
	if !isCastToBits(inner) || to != types.Int4 && to != types.Int8 {
		return nil
	}
	width := bitsOf(inner)
	if width < 1 {
		fail.With("22023", "length for type bit must be at least 1")
	}
	text := u.expr(inner.Arg, s)
	if text.typ != types.Unknown && text.typ.Category() != types.Text.Category() {
		fail.Unsupported("a cast of %s to bit", text.typ)
	}
	return u.apply(builtin.IntegerOfBits(width, to), text)
}

// isCastToBits reports whether a cast, which may be nil, is to bit(n). bitsOf then returns n.
func isCastToBits(cast *pg.TypeCast) bool {
	name := cast.GetTypeName()
	return slices.Equal(parse.Names(name.GetNames()), []string{catalog.CatalogSchema, "bit"}) && len(name.Typmods) == 1 && len(name.ArrayBounds) == 0
}

func bitsOf(cast *pg.TypeCast) int {
	return int(cast.TypeName.Typmods[0].GetAConst().GetIval().GetIval())
}
