package fused

import (
	"math"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/types"
)

// Run runs the program, and returns the count of its statement's rows. If it gives up, so must all of the Tx. A Call may raise an error.
func (p *Program) Run(t *Tx) (count int64, finished bool) {
	p.rowAt, p.sent = [maxSites]uint8{}, nil
	for at := p.start; ; {
		in := at
		at = in.next
		switch in.op {
		case opGiveUp:
			return 0, false
		case opReturn:
			return p.n[in.a], true
		case opSend:
			p.sent = in.list
		case opMove:
			p.kind[in.to], p.n[in.to] = p.kind[in.a], p.n[in.a]
		case opAdd:
			if n, ok := builtin.AddInts(p.n[in.a], p.n[in.b]); !p.setInt(in, n, ok) {
				return 0, false
			}
		case opSubtract:
			if n, ok := builtin.SubtractInts(p.n[in.a], p.n[in.b]); !p.setInt(in, n, ok) {
				return 0, false
			}
		case opMultiply, opDivide, opModulo:
			if !p.compute(in) {
				return 0, false
			}
		case opFit:
			if !fits(p.n[in.a], in.detail) {
				return 0, false
			}
		case opCompare:
			p.kind[in.to], p.n[in.to] = types.KindBool, 0
			if outcome := p.compare(in); outcome == Unknown {
				p.kind[in.to] = types.KindNull
			} else if Verdicts(in.detail)&outcome != 0 {
				p.n[in.to] = 1
			}
		case opCall:
			if !p.call(t, in) {
				return 0, false
			}
		case opBranchOnCompare:
			if Verdicts(in.detail)&p.compare(in) != 0 {
				at = in.other
			}
		case opBranchOnTrue:
			if p.n[in.a] != 0 {
				at = in.other
			}
		case opBranchOnFalse:
			if p.n[in.a] == 0 && p.kind[in.a] != types.KindNull {
				at = in.other
			}
		case opBranchOnNull:
			for _, r := range in.list {
				if p.kind[r] == types.KindNull {
					at = in.other
				}
			}
		default:
			switch p.touchRow(t, in) {
			case absent:
				at = in.other
			case unusual:
				return 0, false
			}
		}
	}
}

func fits(n int64, spareBits uint8) bool { return n<<(spareBits&63)>>(spareBits&63) == n }

// setInt gives an operator its result, unless an operand is NULL. It reports false if that has failed, or is not of its type.
func (p *Program) setInt(in *instruction, n int64, ok bool) bool {
	kind := types.KindInt
	if p.kind[in.a] == types.KindNull || p.kind[in.b] == types.KindNull {
		kind, n, ok = types.KindNull, 0, true
	}
	p.kind[in.to], p.n[in.to] = kind, n
	return ok && n<<(in.detail&63)>>(in.detail&63) == n
}

// compute reports false for an overflow, and for a divisor that may make one.
func (p *Program) compute(in *instruction) bool {
	x, y := p.n[in.a], p.n[in.b]
	n, ok := int64(0), false
	switch {
	case in.op == opMultiply:
		n = x * y
		ok = x == 0 || x != math.MinInt64 && y != math.MinInt64 && n/x == y
	case y == 0 || x == math.MinInt64:
	case in.op == opDivide:
		n, ok = x/y, true
	default:
		n, ok = x%y, true
	}
	return p.setInt(in, n, ok)
}

func (p *Program) compare(in *instruction) Verdicts {
	switch x, y := p.n[in.a], p.n[in.b]; {
	case p.kind[in.a] != types.KindInt || p.kind[in.b] != types.KindInt:
		return p.compareValues(in)
	case x < y:
		return Less
	case x > y:
		return Greater
	}
	return Equal
}

func (p *Program) compareValues(in *instruction) Verdicts {
	x, y := p.get(in.a), p.get(in.b)
	if x.IsNull() || y.IsNull() {
		return Unknown
	}
	return Less << (1 + max(-1, min(1, types.Compare(x, y))))
}

func (p *Program) call(t *Tx, in *instruction) bool {
	p.args = p.args[:0]
	for _, r := range in.list {
		p.args = append(p.args, p.get(r))
	}
	return p.set(in.to, in.call(t.Frame(), p.args))
}
