package session

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// A prepared statement and a held cursor keep the values of enums as text, and must follow RENAME VALUE. So each notes the enums
// that its transaction saw, and the text is translated to those that a later transaction sees. A node's latest catalog
// would not do for either, since it lacks the transaction's own changes.
//
// An adjudicator gets a statement's text with the meanings of its labels, and sends it back if those no longer hold.

// boundLabels are the literals of enums in a statement, as it was prepared.
type boundLabels struct {
	statement *statement
	// literals are in the order of the text.
	literals []boundLabel
	meanings meanings
}

// meanings has the OID of the enum, the label's own OID and its name, for each label that a text may name.
type meanings []byte

func (m meanings) holdIn(c *catalog.Catalog) bool {
	for r := (reader{data: m}); len(r.data) > 0; {
		enum := c.EnumOf(types.Type{OID: uint32(r.uvarint())})
		oid, name := uint32(r.uvarint()), r.bytes()
		if r.short || enum == nil || !slices.ContainsFunc(enum.Labels, func(l catalog.Label) bool { return l.OID == oid && l.Name == string(name) }) {
			return false
		}
	}
	return true
}

func meaningsOf(literals []boundLabel) (m meanings) {
	noted := map[catalog.Label]bool{}
	for _, l := range literals {
		labels := l.enum.Labels // An array may name any.
		if i := l.enum.Label(l.text); l.typ.IsEnum() && i >= 0 {
			labels = labels[i : i+1]
		}
		for _, label := range labels {
			if !noted[label] {
				noted[label] = true
				m = appendString(binary.AppendUvarint(binary.AppendUvarint(m, uint64(l.enum.OID)), uint64(label.OID)), label.Name)
			}
		}
	}
	return m
}

type boundLabel struct {
	at   int
	text string
	typ  types.Type
	enum *catalog.Enum
}

// bindLabels returns nil if a statement has no such literal.
func bindLabels(st *statement, plan *engine.Plan, c *catalog.Catalog) *boundLabels {
	typeOf := plan.EnumLiterals()
	if len(typeOf) == 0 {
		return nil
	}
	b := &boundLabels{statement: st}
	st.Walk(func(node any) {
		if constant, ok := node.(*pg.A_Const); ok {
			if t, isLabel := typeOf[constant.GetSval()]; isLabel {
				b.literals = append(b.literals, boundLabel{int(constant.Location), constant.GetSval().Sval, t, c.EnumOf(t)})
			}
		}
	})
	if len(b.literals) == 0 { // The plan's are those of defaults or checks.
		return nil
	}
	slices.SortFunc(b.literals, func(x, y boundLabel) int { return cmp.Compare(x.at, y.at) })
	b.meanings = meaningsOf(b.literals)
	return b
}

// textIn returns the statement with the labels that its values have in a catalog, or "" if those are as they were.
func (b *boundLabels) textIn(c *catalog.Catalog) string {
	var out strings.Builder
	text, done := b.statement.Source, 0
	for _, l := range b.literals {
		if now := l.enum.Relabel(l.text, l.typ, c.EnumOf(l.typ)); now != l.text {
			lexer := parse.Lexer{Text: text[l.at:]}
			out.WriteString(text[done:l.at] + " '" + strings.ReplaceAll(now, "'", "''") + "'")
			done = l.at + len(lexer.Next().Text)
		}
	}
	if done == 0 {
		return ""
	}
	return out.String() + text[done:]
}

// followLabels gives an op of a prepared statement the text that means what it did.
func (r *runner) followLabels(o *op) {
	b := o.prepared.labels
	if o.statement, o.meanings = o.prepared.statement, nil; b.meanings.holdIn(r.x.Schema().Catalog) {
		o.meanings = b.meanings
		return
	}
	text := b.textIn(r.x.Schema().Catalog)
	if text == "" {
		return
	}
	st, err := single(r.session.parse(appendKey(nil, readTypes(&reader{data: []byte(o.statement.key)}), text)))
	if err != nil {
		return
	}
	// If a column has got another type meanwhile, its literal is no label any longer, and stays as it was written.
	if plan, err := r.x.Plan(st.query); err == nil {
		if now := bindLabels(st, plan, r.x.Schema().Catalog); now != nil && len(now.literals) == len(b.literals) {
			o.statement, o.meanings = st, now.meanings
		}
	}
}

// isRelabeled reports whether an attempt has found other meanings than the program was encoded with.
func (p *program) isRelabeled() bool {
	for i := 0; i < len(p.ops) && p.templateBytes > 0; i++ {
		if o := &p.ops[i]; o.encodedMeanings != nil && !slices.Equal(o.meanings, o.encodedMeanings) {
			return true
		}
	}
	return false
}

// holdsRows reports whether a type's values are or have rows, which tell only as they are read what their fields are.
func holdsRows(t types.Type) bool {
	return t.IsRow() || t.IsArray() && t.Elem().IsRow()
}

// enumsOf returns those that some columns may have.
func enumsOf(columns []engine.Column, c *catalog.Catalog) (enums []*catalog.Enum) {
	for _, column := range columns {
		if holdsRows(column.Type) {
			return c.Enums
		}
		if column.Type.HasEnum() {
			enums = append(enums, c.EnumOf(column.Type))
		}
	}
	return enums
}

// mayOutlastLabels reports whether a portal whose statement is run to its end may have rows with enums left, when another statement comes.
func (s *Session) mayOutlastLabels(p *portal) bool {
	n := p.prepared.statement.Node
	returning := len(n.GetInsertStmt().GetReturningList()) + len(n.GetUpdateStmt().GetReturningList()) + len(n.GetDeleteStmt().GetReturningList())
	if returning == 0 && n.GetSelectStmt() == nil || p == s.unnamed && s.block == noBlock {
		return false
	}
	sh := cmp.Or(p.prepared.shape, p.prepared.statement.latest.Load())
	return sh == nil || slices.ContainsFunc(sh.columns, func(c engine.Column) bool { return c.Type.HasEnum() || holdsRows(c.Type) })
}

// noteEnums follows the planning of an op at its gateway.
func (r *runner) noteEnums(o *op, plan *engine.Plan) {
	switch c := r.x.Schema().Catalog; {
	case o.kind == opDescribe && o.prepared != nil:
		o.prepared.labels = bindLabels(o.statement, plan, c)
	case o.noting == nil:
	case o.noting.holdsWhole:
		o.noting.enums = enumsOf(plan.Columns, c)
	default:
		o.noting.enums, o.noting.bySuperuser = c.Enums, r.x.Actor().Role == nil
	}
}

// learnFromCatalog runs a query for the sake of its catalog, before a FETCH or a SHOW that would otherwise need none.
func (s *Session) learnFromCatalog(fetch *portal) error {
	st, err := s.parseWritten("SELECT")
	if err != nil {
		return err
	}
	probe := &portal{prepared: s.newPrepared(st)}
	s.describeLater(probe.prepared)
	if o, ok := s.startPortal(probe); ok {
		o.noting = fetch
		s.postponeOrRun(o, reply{kind: replyResult, prepared: probe.prepared, portal: probe, limit: keepAll, undo: len(s.undo)})
	}
	return nil
}

// relabeled returns a row of a cursor, with the labels that a FETCH has learnt.
func relabeled(row Row, cursor, fetch *portal) Row {
	if len(cursor.enums) == 0 {
		return row
	}
	var out Row
	was, now, i := catalog.Catalog{Enums: cursor.enums}, catalog.Catalog{Enums: fetch.enums}, 0
	for value := range row.Values() {
		t := cursor.prepared.shape.columns[i].Type
		if i++; value == nil {
			out = append(out, 0)
			continue
		}
		text := string(value)
		if t.HasEnum() {
			text = was.EnumOf(t).Relabel(text, t, now.EnumOf(t))
		} else if cursor.holdsWhole && holdsRows(t) {
			text = string(appendHeld(nil, withLabels(readHeld(&reader{data: value}), t, &was, &now)))
		}
		out = append(binary.AppendUvarint(out, uint64(len(text))+1), text...)
	}
	return out
}

// withLabels translates the enums within a value that readHeld has made.
func withLabels(v types.Value, t types.Type, was, now *catalog.Catalog) types.Value {
	switch {
	case v.Kind() == types.KindRow:
		row := v.Row()
		for i, field := range row.Fields {
			row.Values[i] = withLabels(row.Values[i], field.Type, was, now)
		}
		return fail.Must(types.NewRow(row.Fields, row.Values))
	case v.Kind() == types.KindArray:
		elems := v.Array()
		for i := range elems {
			elems[i] = withLabels(elems[i], t.Elem(), was, now)
		}
	case !v.IsNull() && t.IsEnum() && was.EnumOf(t) != nil:
		return types.NewEnum(v.Rank(), was.EnumOf(t).Relabel(string(types.AppendText(nil, t, v, nil)), t, now.EnumOf(t)))
	}
	return v
}
