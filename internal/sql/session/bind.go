package session

import (
	"slices"

	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// A parameter that its type cannot read is an error of the Bind, whether or not its portal is ever run. But its type may
// not be known before the program has its snapshot, and to wait for that would make the request interactive.
// So such a Bind gets an op, whose place an Execute takes if it comes next, since that reads the parameters too.

// These bound what a session reads outside any statement's budgets: the bytes that were bound, and the values made of them.
const maxReadArguments, maxReadValues = 16 << 10, 256 << 10

// completeBind answers the Bind that has made a portal with parameters.
func (s *Session) completeBind(p *portal) {
	prepared := p.prepared
	whole, err := readArguments(p, s.settings)
	if err == nil && !whole && prepared.shape != nil && !prepared.pinned {
		err = s.pin(prepared)
	}
	switch {
	case err != nil:
		s.Fail(err)
	case whole || prepared.statement.fixed != nil:
		s.signal(BindComplete)
	default:
		o := s.newOp(opDescribe, prepared.statement)
		o.args, o.binds = p.args, p
		s.postpone(o, reply{kind: replyBind, portal: p}, len(p.args))
	}
}

// readArguments reports whether it has been able to judge all of a portal's parameters.
func readArguments(p *portal, in *settings) (whole bool, err error) {
	defer fail.Catch(&err)
	// The query of a DECLARE infers its types only when it runs.
	if sh := p.prepared.shape; sh == nil || slices.Contains(sh.params, types.Type{}) || len(p.args) > maxReadArguments {
		return false, nil
	}
	params, size := p.prepared.shape.params, 0
	_, args := p.args.split()
	for _, t := range params {
		if header := args.uvarint(); header != 0 {
			size += fail.Must((*types.Slab)(nil).Parse(t, args.take(header>>1-1), header&1 != 0, in.identity.zone())).Size()
		}
		if size > maxReadValues {
			return false, nil
		}
	}
	return !slices.ContainsFunc(params, types.Type.HasEnum), nil // Only the catalog has their labels.
}

// absorbBind comes just before the op that executes a portal.
func (s *Session) absorbBind(p *portal) {
	last := len(s.program.ops) - 1
	if last < 0 || s.program.ops[last].binds != p {
		return
	}
	s.program.ops[last] = op{}
	s.program.ops, s.held = s.program.ops[:last], s.held-len(p.args)
	for i, r := range slices.Backward(s.replies) {
		if r.kind == replyBind {
			s.replies[i].kind = replyAbsorbedBind
			return
		}
	}
}

// sendAbsorbedBind is given the records of the Execute, and gives its error to the Bind if the parameters are at fault.
func (s *Session) sendAbsorbedBind(r *reply, records []byte) (rest []byte) {
	if kind, body, rest := nextRecord(records); kind == recordError {
		if _, err := readArguments(r.portal, r.state.settings); err != nil {
			waiting := s.replies[s.sent:]
			execute := slices.IndexFunc(waiting, func(r reply) bool { return r.kind == replyResult })
			waiting[execute].shown.note(kind, body) // A replay must expect the op to fail.
			s.failAt(r, err)
			return rest
		}
	}
	s.out.Signal(BindComplete)
	return records
}
