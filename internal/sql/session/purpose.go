package session

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/system"
)

// purpose tells an application's statements from those that drivers and pools send unasked, which must not take its
// tidewater.next_name. It goes by the text, and not by what a statement finds.
type purpose uint8

const (
	realWork purpose = iota
	// ping reads no table, and calls only functions that tell of the server.
	ping
	// catalogLookup is a ping that also reads system catalogs, as a driver does to learn of a type.
	catalogLookup
)

// maxUnaskedText is longer than any driver's lookup, and spares a large query the search.
const maxUnaskedText = 16 << 10

// inquiryFunctions are those that pings and lookups call. None reads a user's rows, or changes anything.
var inquiryFunctions = []string{
	"version", "now", "clock_timestamp", "statement_timestamp", "transaction_timestamp", "current_database", "current_schema", "current_schemas",
	"current_setting", "pg_backend_pid", "pg_is_in_recovery", "pg_postmaster_start_time", "inet_server_addr", "inet_server_port",
	"count", "array_agg", "generate_series", "array_upper", "substring", "format_type", "to_regtype", "to_regclass", "pg_get_expr", "col_description",
	"pg_table_is_visible", "pg_type_is_visible",
}

func purposeOf(st *parse.Statement) purpose {
	query := st.Node.GetSelectStmt()
	if query == nil || len(st.Text) > maxUnaskedText || query.WithClause == nil && readsUsersTable(query) {
		return realWork
	}
	var readsCatalog, works bool
	var others, queries []string
	st.Walk(func(node any) {
		switch node := node.(type) {
		case *pg.RangeVar:
			if system.IsCatalog(node.Schemaname, node.Relname) {
				readsCatalog = true
			} else {
				others = append(others, node.Relname)
			}
		case *pg.CommonTableExpr:
			queries, works = append(queries, node.Ctename), works || node.Ctequery.GetSelectStmt() == nil
		case *pg.FuncCall:
			name := strings.TrimPrefix(strings.Join(parse.Names(node.Funcname), "."), "pg_catalog.")
			works = works || !slices.Contains(inquiryFunctions, name)
		case *pg.IntoClause:
			works = true
		}
	})
	switch {
	case works, slices.ContainsFunc(others, func(name string) bool { return !slices.Contains(queries, name) }):
		return realWork
	case readsCatalog:
		return catalogLookup
	case queries != nil:
		return realWork
	}
	return ping
}

// readsUsersTable spares most queries the walk of their tree.
func readsUsersTable(query *pg.SelectStmt) bool {
	return slices.ContainsFunc(query.FromClause, func(from *pg.Node) bool {
		table := from.GetRangeVar()
		return table != nil && !system.IsCatalog(table.Schemaname, table.Relname)
	})
}

// purposeOfPortal is that of a portal's statement, unless the arguments of an EXECUTE do real work. The text can mislead, since a user's
// function, view or table may have the name of a built-in, or of a WITH query. So while a name waits, the plan is asked too.
func (s *Session) purposeOfPortal(p *portal) purpose {
	byText := p.prepared.statement.purpose
	if byText == realWork || p.argsBy != nil && p.argsBy.purpose == realWork {
		return realWork
	}
	if s.nextName == "" && s.repeat.name == "" {
		return byText
	}
	if s.catchUp(); s.mayWork(p, p.prepared.statement) || p.argsBy != nil && s.mayWork(p, p.argsBy) {
		return realWork
	}
	return byText
}

// mayWork goes by the node's latest catalog. A statement that does not compile takes the name when it fails.
func (s *Session) mayWork(p *portal, st *statement) bool {
	plan, err := s.guessPlan(p, st)
	return err == nil && (!plan.ReadOnly || plan.NamesTables())
}

// guessPlan compiles a portal's statement, or that of its arguments, by the node's latest catalog.
func (s *Session) guessPlan(p *portal, st *statement) (*engine.Plan, error) {
	planner := s.guessIn(s.identityFor(st).sees(s.engine.sql.Latest()))
	plan, err := planner(st.query)
	if st.Lifted && (err != nil || plan.NeedsValues) {
		if st, err = s.parseWritten(p.written); err == nil {
			plan, err = planner(st.query)
		}
	}
	return plan, err
}
