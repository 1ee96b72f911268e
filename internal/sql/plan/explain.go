package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/parse"
)

// node is a line of EXPLAIN. The words are PostgreSQL's wherever the work is alike.
type node struct {
	label    string
	notes    []note
	children []*node
}

type note struct {
	title      string
	conditions []*expr
}

func (n *node) note(title string, conditions []*expr) *node {
	if len(conditions) == 0 {
		return n
	}
	return &node{n.label, append(slices.Clip(n.notes), note{title, conditions}), n.children}
}

func (n *node) with(children ...*node) *node {
	return &node{n.label, n.notes, slices.Concat(n.children, children)}
}

func (p *path) describe() *node {
	t := p.item.table
	var conditions []*expr
	for _, f := range p.facts() {
		conditions = append(conditions, f.source)
	}
	label, name := "Index Scan", t.KeyName
	if p.reverse {
		label += " Backward"
	}
	if p.index != nil {
		name = p.index.Name
	}
	label += " using " + name
	if p.index == nil && conditions == nil && !p.ordered {
		label = "Seq Scan"
	}
	label += " on " + t.Name
	if p.item.name != t.Name {
		label += " " + p.item.name
	}
	return (&node{label: label}).note("Index Cond", conditions)
}

// Explain returns the lines that describe the statement's plan.
func (s *Statement) Explain() []string { return s.rel.explain.lines(nil, "", "  ") }

func (n *node) lines(all []string, lead, indent string) []string {
	all = append(all, lead+n.label)
	for _, note := range n.notes {
		var written []*pg.Node
		var texts []string
		for _, c := range note.conditions {
			if c.syntax != nil && !slices.Contains(written, c.syntax) {
				text, _ := parse.Deparse(c.syntax)
				written, texts = append(written, c.syntax), append(texts, "("+text+")")
			}
		}
		if texts != nil {
			all = append(all, indent+note.title+": "+strings.Join(texts, " AND "))
		}
	}
	for _, child := range n.children {
		all = child.lines(all, indent+"->  ", indent+"      ")
	}
	return all
}
