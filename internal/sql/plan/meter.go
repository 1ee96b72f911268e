package plan

import (
	"slices"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// An expression pays for its own size, so that no kind of node need think of it. To count each node as it
// is evaluated would double its cost. So nodes run up a debt, which passes upward through compose and along
// lists through evalsOf, and the node at which it reaches payEvery pays it.

const (
	// nodeWork is that of evaluating one node on small values.
	nodeWork = 8
	payEvery = 16
	// maxRepeated is the size of the largest operand that is evaluated anew each time that it is used.
	maxRepeated = 256
)

// owe adds nodes to a debt. It returns the code to use in place of eval, and the debt that is left.
func owe(eval exec.Expr, debt, nodes int) (exec.Expr, int) {
	if debt += nodes; debt < payEvery {
		return eval, debt
	}
	return paying(eval, debt*nodeWork), 0
}

func paying(eval exec.Expr, work int) exec.Expr {
	return func(f *exec.Frame) types.Value {
		f.Spend(work)
		return eval(f)
	}
}

// repeating compiles a construct that uses its operands several times, as BETWEEN does. Nested, those would
// multiply the work at each level. So large operands are evaluated first, and build finds stand-ins in their
// places. Small ones stay, since a key or an index may serve them.
func (u *Unit) repeating(build func() *expr, operands ...[]*expr) *expr {
	return u.holding(func(e *expr) bool { return e.size > maxRepeated }, build, operands...)
}

// holding evaluates the chosen operands once, before the construct that build compiles from their stand-ins.
func (u *Unit) holding(chosen func(*expr) bool, build func() *expr, operands ...[]*expr) *expr {
	var held []*expr
	var fills []exec.Expr
	for _, list := range operands {
		for i, e := range list {
			if chosen(e) {
				var fill exec.Expr
				list[i], fill = u.hold(e)
				held, fills = append(held, e), append(fills, fill)
			}
		}
	}
	body := build()
	if held == nil {
		return body
	}
	return compose("held", body.typ, func(f *exec.Frame) types.Value {
		for _, fill := range fills {
			fill(f)
		}
		return body.eval(f)
	}, slices.Concat(held, []*expr{body})...)
}
