package plan

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// node is a line of EXPLAIN. The words are PostgreSQL's wherever the work is alike.
type node struct {
	label    string
	notes    []note
	children []*node
	// partitions, if set, gives the first children, which may depend on parameters.
	partitions func(*exec.Frame) []*node
	measures
}

type note struct {
	title      string
	conditions []*expr
	// derived are conditions that the query does not spell out.
	derived []string
}

func (n *node) note(title string, conditions []*expr) *node {
	if len(conditions) == 0 {
		return n
	}
	return &node{n.label, append(slices.Clip(n.notes), note{title: title, conditions: conditions}), n.children, n.partitions, n.measures}
}

func (n *node) with(children ...*node) *node {
	return &node{n.label, n.notes, slices.Concat(n.children, children), n.partitions, n.measures}
}

// describe shows a condition as it was written only if the path enforces all of it. Of any other it
// shows the part that the path uses, since the rest is left to the filter.
func (p *path) describe(residual []*expr) *node {
	t, used := p.item.table, note{title: "Index Cond"}
	for i, f := range p.facts() {
		if f.source.syntax == nil || slices.ContainsFunc(residual, func(c *expr) bool { return c.syntax == f.source.syntax }) {
			used.derived = append(used.derived, f.describe(p.columnName(min(i, len(p.equal)))))
		} else {
			used.conditions = append(used.conditions, f.source)
		}
	}
	if p.search != nil {
		used.conditions = []*expr{p.search.condition}
	}
	label, name := "Index Scan", t.KeyName
	if p.reverse {
		label += " Backward"
	}
	if p.index != nil {
		name = p.index.Name
	}
	label += " using " + name
	if p.index == nil && len(p.facts()) == 0 && !p.ordered {
		label = "Seq Scan"
	} else if p.byCTID {
		label = "Tid Scan"
	}
	label += " on " + t.Name
	if p.item.name != t.Name {
		label += " " + p.item.name
	}
	return &node{label: label, notes: []note{used}}
}

func (p *path) columnName(i int) string {
	t := p.item.table
	if p.byCTID {
		return ctidName
	}
	if p.index == nil {
		return t.Columns[t.Key[i]].Name
	}
	if c := p.index.Columns[i]; c.Expr != "" {
		return c.Expr
	}
	return t.Columns[p.index.Columns[i].Ordinal].Name
}

// describe has a question mark for a value that is not known until the statement runs.
func (f fact) describe(name string) string {
	value := "?"
	switch v := f.value; {
	case f.op == "is null":
		return name + " IS NULL"
	case f.op == "in":
		return name + " = ANY (?)"
	case v.kind == column && v.op != "":
		value = v.op
	case v.kind == constant && !v.value.IsNull() && v.typ.Kind() == types.KindInt:
		value = strconv.FormatInt(v.value.Int(), 10)
	case v.kind == constant && v.typ.Kind() == types.KindBool:
		value = strconv.FormatBool(v.value.Bool())
	}
	return name + " " + f.op + " " + value
}

// Explain returns the lines that describe the statement's plan.
func (s *Statement) Explain(f *exec.Frame) []string { return s.rel.explain.lines(f, nil, "", "  ") }

func (n *node) lines(f *exec.Frame, all []string, lead, indent string) []string {
	all = append(all, lead+n.label+n.actual())
	for _, note := range n.notes {
		var written []*pg.Node
		var texts []string
		for _, c := range note.conditions {
			if c.syntax != nil && !slices.Contains(written, c.syntax) {
				text, _ := parse.Deparse(c.syntax)
				text = Untagged(text)
				written, texts = append(written, c.syntax), append(texts, "("+text+")")
			}
		}
		for _, text := range note.derived {
			texts = append(texts, "("+text+")")
		}
		if texts != nil {
			all = append(all, indent+note.title+": "+strings.Join(texts, " AND "))
		}
	}
	all = n.appendRemoved(all, indent)
	children := n.children
	if n.partitions != nil {
		children = append(n.partitions(f), children...)
	}
	for _, child := range children {
		all = child.lines(f, all, indent+"->  ", indent+"      ")
	}
	return all
}
