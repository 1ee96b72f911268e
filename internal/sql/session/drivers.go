package session

import (
	"hash/maphash"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/parse"
)

// Drivers send transactions of which their applications know nothing. This file sees that tidewater.next_name
// goes to the one that it was meant for.

// repeat is the name of a transaction that was told to prepare a statement again. Outside a block, drivers such as JDBC then send
// the transaction once more, and their application never hears of it. To the application the two are one, so they need one name.
// They repeat only a statement that was alone in its request, and send nothing in between. Other drivers report the error, so the
// name must pass to nothing else.
type repeat struct {
	name string
	// opening is as in state.
	opening uint64
}

var openingSeed = maphash.MakeSeed()

// openingOf leaves out the formats of the results, which a driver chooses anew.
func openingOf(p *portal) uint64 {
	var h maphash.Hash
	h.SetSeed(openingSeed)
	_, params := p.args.split()
	maphash.WriteComparable(&h, p.prepared.statement.Source)
	maphash.WriteComparable(&h, string(params.data))
	if p.argsBy != nil {
		maphash.WriteComparable(&h, p.argsBy.Source)
	}
	return h.Sum64()
}

// noteOpening comes before a transaction's first statement is run. A lookup of types gets no name, and a repeat gets its old one.
func (s *Session) noteOpening(p *portal) {
	last := s.repeat
	nameWaits := s.nextName != "" || last.name != ""
	if s.onlyLookups = nameWaits && s.block == noBlock && p.argsBy == nil && p.prepared.statement.looksUpTypes(); s.onlyLookups {
		return
	}
	s.spendName()
	s.executed = true
	if s.repeat = (repeat{}); s.block != noBlock || s.name == "" && last.name == "" {
		return
	}
	if s.opening = openingOf(p); s.name == "" && s.opening == last.opening && s.requested == 1 {
		s.name, s.repeats = last.name, true
	}
}

// noteRequested counts statements of the present request, also those that are skipped.
func (s *Session) noteRequested(statements int) {
	if s.requested += statements; s.repeats {
		s.name, s.repeats = "", false
	}
}

// endRequested follows the request.
func (s *Session) endRequested() {
	if s.requested > 1 {
		s.repeat = repeat{}
	}
	s.requested = 0
}

// expectRepeat follows an error that has ended the transaction.
func (s *Session) expectRepeat(err error) {
	if s.block == noBlock && pgerr.From(err).Message == ChangedShape {
		s.repeat = repeat{s.name, s.opening}
	}
}

// lookupFunctions are those that JDBC calls when it looks up a type.
var lookupFunctions = []string{"current_schemas", "generate_series", "array_upper", "substring"}

// looksUpTypes reports whether the statement is such as a driver sends to learn the OID of a parameter's type.
func (st *statement) looksUpTypes() bool {
	if st.Node.GetSelectStmt() == nil || !strings.Contains(st.Text, "pg_type") {
		return false
	}
	var readsTypes, doesMore bool
	st.Walk(func(node any) {
		switch node := node.(type) {
		case *pg.RangeVar:
			ours := node.Schemaname == "" || node.Schemaname == "pg_catalog"
			readsTypes = readsTypes || node.Relname == "pg_type"
			doesMore = doesMore || !ours || node.Relname != "pg_type" && node.Relname != "pg_namespace"
		case *pg.FuncCall:
			name := strings.TrimPrefix(strings.Join(parse.Names(node.Funcname), "."), "pg_catalog.")
			doesMore = doesMore || !slices.Contains(lookupFunctions, name)
		case *pg.IntoClause, *pg.WithClause:
			doesMore = true
		}
	})
	return readsTypes && !doesMore
}
