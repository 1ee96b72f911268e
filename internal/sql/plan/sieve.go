package plan

import (
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"sync"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// sieveOf takes the conditions on a table that its scan can test without running anything. It returns
// nil if there are none, and the other conditions.
func sieveOf(it *item, conditions []*expr) (*exec.Sieve, []*expr) {
	var pure, rest []*expr
	for _, c := range conditions {
		if c.selfContained() {
			pure = append(pure, c)
		} else {
			rest = append(rest, c)
		}
	}
	if pure == nil {
		return nil, rest
	}
	s := &exec.Sieve{Passes: allTrue(pure)}
	eachNode(pure, func(e *expr) {
		if e.readsSlot() && !it.slots.has(e.slot) && !slices.Contains(s.Inputs, e.slot) {
			s.Inputs = append(s.Inputs, e.slot)
		}
	})
	s.Digest = sync.OnceValue(func() [sha256.Size]byte {
		h := sha256.New()
		h.Write(catalog.Encode(it.table.Table))
		eachNode(pure, func(e *expr) { e.identify(h, it, s.Inputs) })
		return [sha256.Size]byte(h.Sum(nil))
	})
	return s, rest
}

// selfContained reports whether e is computed from slots and constants by built-in functions that
// are not volatile. A user's function may read tables, whatever it is marked.
func (e *expr) selfContained() bool {
	return !e.volatile && e.kind != opaque && e.kind != invoked && !slices.ContainsFunc(e.args, func(arg *expr) bool { return !arg.selfContained() })
}

func (e *expr) readsSlot() bool {
	return e.kind == variable || e.kind == column || e.kind == untyped || e.kind == quoted || e.kind == aggregated
}

func eachNode(list []*expr, visit func(*expr)) {
	for _, e := range list {
		visit(e)
		eachNode(e.args, visit)
	}
}

// identify writes what sets a node apart from others, leaving out its arguments and the layout of the frame.
func (e *expr) identify(w io.Writer, it *item, inputs []int) {
	fmt.Fprintln(w, e.kind, e.typ.OID, e.typ.Mod, len(e.args))
	switch {
	case e.kind == constant:
		fmt.Fprintf(w, "%q\n", types.AppendValue(nil, e.value))
	case !e.readsSlot():
		fmt.Fprintf(w, "%q\n", e.op)
	case it.slots.has(e.slot):
		fmt.Fprintln(w, "column", e.slot-it.row)
	default:
		fmt.Fprintln(w, "input", slices.Index(inputs, e.slot))
	}
}
