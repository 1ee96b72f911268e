// Package filter encodes what a scan asks of its rows, so that any node can test a row without a
// catalog or a plan.
//
// With a filter, a scan conflicts only with writes to rows that match it, and its request brings only
// those along for a rerun. A filter may match more rows than its query does, and never fewer. So it
// has no NOT and no errors: whatever is in doubt matches, and the query tests those rows again.
package filter

import (
	"encoding/binary"
	"slices"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

const (
	// MaxBytes bounds a filter.
	MaxBytes = 8 << 10
	// maxWork bounds the test of one row, in about nanoseconds, since an adjudicator tries filters on the
	// writes of others. A row that would take more is in doubt.
	maxWork, termWork = 8 << 10, 16
)

// Op is what a Term tests.
type Op byte

// Less, Equal and Greater can be combined, and compare the column with the operand.
const (
	Less Op = 1 << iota
	Equal
	Greater
	// Ordered is all three.
	Ordered = Less | Equal | Greater
)

// The other tests. The operand of In and NotIn is an array.
const (
	All Op = Ordered + 1 + iota
	Any
	IsNull
	NotNull
	In
	NotIn
	Like
	NotLike
)

// Term is a filter that lacks its operands' values.
type Term struct {
	Op Op
	// Terms are those of All and Any. The other tests have a Column.
	Terms  []*Term
	Column types.Place
	// Operand is an index into the values, or negative if the test has none.
	Operand int
}

// Append appends the filter.
func (t *Term) Append(dst []byte, values []types.Value) []byte {
	dst = append(dst, byte(t.Op))
	if t.Op == All || t.Op == Any {
		dst = binary.AppendUvarint(dst, uint64(len(t.Terms)))
		for _, term := range t.Terms {
			dst = term.Append(dst, values)
		}
		return dst
	}
	operand := types.Null
	if t.Operand >= 0 {
		operand = values[t.Operand]
	}
	return types.AppendValue(t.Column.Append(dst), operand)
}

// Compile returns the test of a filter, or nil if that is malformed or too long. The test keeps the
// filter, and is safe for concurrent use.
func Compile(filter []byte) txn.Match { return CompileCounted(filter, nil) }

// CompileCounted is Compile for a test that adds its work to spent, unless that is nil.
func CompileCounted(filter []byte, spent *time.Duration) txn.Match {
	if len(filter) > MaxBytes {
		return nil
	}
	c, rest := compile(filter)
	if c == nil || len(rest) > 0 {
		return nil
	}
	return func(key keys.Key, value []byte) bool {
		matches, left := c(key, value, maxWork)
		if spent != nil {
			*spent += time.Duration(maxWork - max(left, 0))
		}
		return matches
	}
}

// condition tests a row within the work that is allowed, and returns how much is left.
type condition func(key keys.Key, value []byte, allowed int) (matches bool, left int)

func compile(src []byte) (c condition, rest []byte) {
	if len(src) == 0 {
		return nil, nil
	}
	op := Op(src[0])
	if op == All || op == Any {
		return compileList(src[1:], op == Any)
	}
	column, src, err := types.DecodePlace(src[1:])
	if err != nil || types.Padding(src) > types.MaxFilterPadding {
		return nil, nil
	}
	operand, rest, err := types.DecodeValue(src)
	test := testOf(op, operand)
	if err != nil || test == nil {
		return nil, nil
	}
	patternBytes := 0
	if op == Like || op == NotLike {
		patternBytes = len(operand.Text())
	}
	return func(key keys.Key, value []byte, allowed int) (bool, int) {
		if allowed -= termWork + column.Work(key, value); allowed < 0 {
			return true, allowed
		}
		v, ok := column.Read(key, value)
		allowed -= len(v.Text()) * patternBytes
		return !ok || allowed < 0 || test(v), allowed
	}, rest
}

// compileList compiles terms, of which the first that gives the decisive answer settles it.
func compileList(src []byte, decisive bool) (c condition, rest []byte) {
	count, n := binary.Uvarint(src)
	if n <= 0 {
		return nil, nil
	}
	var terms []condition
	for src = src[n:]; count > 0; count-- {
		if c, src = compile(src); c == nil {
			return nil, nil
		}
		terms = append(terms, c)
	}
	return func(key keys.Key, value []byte, allowed int) (matches bool, left int) {
		for _, term := range terms {
			if matches, allowed = term(key, value, allowed); matches == decisive || allowed < 0 {
				return matches || allowed < 0, allowed
			}
		}
		return !decisive, allowed
	}, src
}

// testOf returns nil if the operand does not suit the op.
func testOf(op Op, operand types.Value) func(types.Value) bool {
	switch {
	case op == IsNull || op == NotNull:
		return func(v types.Value) bool { return v.IsNull() == (op == IsNull) }
	case op > NotLike:
	case operand.IsNull():
		return func(types.Value) bool { return false }
	case op <= Ordered:
		return func(v types.Value) bool {
			return !v.IsNull() && op&(1<<(1+max(-1, min(1, types.Compare(v, operand))))) != 0
		}
	case op == Like || op == NotLike:
		return func(v types.Value) bool { return !v.IsNull() && mayBeLike(v.Text(), operand.Text(), op == Like) }
	case operand.Kind() == types.KindArray:
		sorted := slices.SortedFunc(slices.Values(operand.Array()), types.Compare)
		return func(v types.Value) bool {
			_, found := slices.BinarySearchFunc(sorted, v, types.Compare)
			return (found && !v.IsNull()) == (op == In)
		}
	}
	return nil
}

func mayBeLike(text, pattern string, wanted bool) bool {
	matched, err := builtin.Like(text, pattern)
	return err != nil || matched == wanted
}
