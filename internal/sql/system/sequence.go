package system

import (
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/sequence"
	"tidewater/internal/sql/types"
)

const notYetDefined = "55000"

func sequenceFunctions() []plan.Native {
	set := ofSequence("setval", setval, types.Int8, types.Bool)
	set.Args[2].Default, set.Local, set.Writes = "true", true, true
	last := ofSequence("pg_sequence_last_value", lastValue)
	last.Local = true
	lastval := scalar("lastval", types.Int8, nil)
	lastval.Volatility, lastval.ReadsCatalog, lastval.Run = "volatile", true, lastDrawn
	serial := scalar("pg_get_serial_sequence", types.Text, nil, types.Text, types.Text)
	serial.ReadsCatalog, serial.Local, serial.Run = true, true, serialSequence
	current := ofSequence("currval", currval)
	current.SeesDraws, lastval.SeesDraws = true, true
	next := ofSequence("nextval", nextval)
	next.Draws = true
	return []plan.Native{next, current, set, last, lastval, serial}
}

// ofSequence defines a function whose first argument is a sequence.
func ofSequence(name string, value func(s *exec.Sequence, f *exec.Frame) types.Value, more ...types.Type) plan.Native {
	n := scalar(name, types.Int8, nil, append([]types.Type{types.Regclass}, more...)...)
	n.Volatility, n.ReadsCatalog = "volatile", true
	n.Run = func(s *plan.Schema, f *exec.Frame) {
		def := s.Catalog.SequenceByOID(uint32(f.Slots[0].Int()))
		if def == nil || def.Database != s.Database.OID {
			fail.With("42809", "the relation with OID %d is not a sequence", f.Slots[0].Int())
		}
		if def.Temporary() && def.Schema != f.Env.Scope().Temp {
			fail.Unsupported("using a temporary sequence of another connection")
		}
		f.Slots[1+len(more)] = value(exec.NewSequence(def), f)
	}
	return n
}

func nextval(s *exec.Sequence, f *exec.Frame) types.Value {
	s.Require(f.Run, catalog.Usage, catalog.Update)
	return types.NewInt(s.Next(f.Run))
}

func currval(s *exec.Sequence, f *exec.Frame) types.Value { return types.NewInt(s.Current(f.Run)) }

func lastDrawn(s *plan.Schema, f *exec.Frame) {
	drawn, ok := f.Env.Currval(0)
	def := s.Catalog.SequenceByOID(drawn.Sequence.OID())
	if !ok || def == nil {
		fail.With(notYetDefined, "lastval is not yet defined in this session")
	}
	f.Slots[0] = currval(exec.NewSequence(def), f)
}

func setval(s *exec.Sequence, f *exec.Frame) types.Value {
	s.Require(f.Run, catalog.Update)
	to := sequence.Position{Last: f.Slots[1].Int(), Called: f.Slots[2].Bool()}
	if !s.Contains(to.Last) {
		fail.With("22003", "setval: value %d is out of bounds for sequence %q (%d..%d)", to.Last, s.Name, s.Min, s.Max)
	}
	s.Set(f.Run, to)
	return f.Slots[1]
}

func lastValue(s *exec.Sequence, f *exec.Frame) types.Value {
	s.Require(f.Run, catalog.Usage, catalog.Select)
	if at := s.Shown(f.Run); at.Called {
		return types.NewInt(at.Last)
	}
	return types.Null
}

func serialSequence(s *plan.Schema, f *exec.Frame) {
	r := readerOf(s, f).relationNamed(f.Slots[0].Text())
	ordinal := plan.ColumnOf(&catalog.Table{Name: r.name, Columns: r.columns}, f.Slots[1].Text())
	if def := s.Catalog.SequenceOf(&catalog.Table{OID: r.oid}, ordinal); def != nil {
		f.Slots[2] = types.NewText(plan.FullName(def.Namespace, def.Name))
	}
}
