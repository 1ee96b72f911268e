package exec

import (
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
)

// Resumer gives the Env of a later statement the role and the settings of an earlier one, until leave is called.
type Resumer func(later Env) (leave func())

// order is all that the code of a statement runs with. Work that the statement leaves for the commit keeps it, and so gives what
// it would have given at once.
type order struct {
	actor      Actor
	borrower   *catalog.Role
	rebuilding bool
	vet        func(catalog.Object)
	resume     Resumer
	overrides  []Override
	// closed has the OIDs of the sequences from which the work may draw no more. They cannot be put back as they were. No
	// rollback empties it, since none undoes a setval.
	closed map[uint32]bool
}

// order returns that of the running code.
func (r *Run) order() *order {
	_, overrides := r.overrides()
	return &order{r.Actor, r.Borrower, r.Rebuilding, r.Vet, r.Env.Resumer(), overrides, map[uint32]bool{}}
}

// asOrdered does some work of an earlier statement.
func (r *Run) asOrdered(o *order, work func()) {
	actor, borrower, rebuilding, vet, env := r.Actor, r.Borrower, r.Rebuilding, r.Vet, r.Env
	base, _ := r.overrides()
	defer o.resume(base)()
	defer func() {
		r.Actor, r.Borrower, r.Rebuilding, r.Vet, r.resumed = actor, borrower, rebuilding, vet, nil
		r.RestoreEnv(env)
	}()
	r.Actor, r.Borrower, r.Rebuilding, r.Vet, r.resumed = o.actor, o.borrower, o.rebuilding, o.vet, o
	r.setOverrides(o.overrides)
	work()
}

// closeToSurveys comes before any use of a sequence but nextval. Once the transaction has moved it, or has seen how far it
// has come, values that an earlier survey drew at the commit could be given out twice.
func (s *Sequence) closeToSurveys(r *Run) {
	for earlier := r.Pending().Surveys; earlier != nil && r.resumed == nil; earlier = earlier.Tail {
		earlier.Head.order.closed[s.OID] = true
	}
}

// requireOpen comes before nextval.
func (s *Sequence) requireOpen(r *Run) {
	if r.resumed != nil && r.resumed.closed[s.OID] {
		r.Check(txn.ErrCannotFollow)
	}
}
