package exec

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/filter"
	"tidewater/internal/txn"
)

// Sieve is as much of a scan's condition as a filter can say.
type Sieve struct {
	Term *filter.Term
	// Operands have no effects, and keep their values throughout the scan. They are evaluated into the
	// slots from Scratch on.
	Operands []Expr
	Scratch  int
	// Columns are those of a row that the Term looks at.
	Columns keys.ColumnMask
}

// apply gives a scan its filter, unless that would be too long. An error in an operand is left for
// the condition itself to raise, if a row ever needs it.
func (s *Sieve) apply(f *Frame, opts *txn.ScanOptions) {
	values := f.Slots[s.Scratch:][:len(s.Operands)]
	if err := fail.Try(func() { evaluate(f, s.Operands, values) }); err != nil {
		fail.If(f.TxErr)
		return
	}
	size := 0
	for _, v := range values {
		size += v.Size()
	}
	// An encoded value may be much smaller than one in memory.
	if size > 16*filter.MaxBytes {
		return
	}
	encoded := s.Term.Append(make([]byte, 0, 32), values)
	if opts.Match = filter.Compile(encoded); opts.Match != nil {
		opts.Filter, opts.Filtered = encoded, s.Columns
	}
}
