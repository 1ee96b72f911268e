package plan

import (
	"encoding/json"
	"encoding/xml"
	"fmt"
	"strconv"
	"strings"

	"tidewater/internal/sql/fail"
)

// property is one of a plan's, in a format for programs. Its value is a string, a number, a group or a []group.
type property struct {
	name  string
	value any
}

type group []property

// Measurement is what EXPLAIN ANALYZE has found.
type Measurement struct {
	Rows         int64
	Milliseconds float64
}

// ExplainAs returns the statement's plan in the format json, yaml or xml. measured may be nil.
func (s *Statement) ExplainAs(format string, measured *Measurement) string {
	top := group{{"Plan", s.rel.explain.properties()}}
	if measured != nil {
		top = group{{"Plan", append(group{{"Actual Rows", measured.Rows}}, s.rel.explain.properties()...)}, {"Execution Time", measured.Milliseconds}}
	}
	var out strings.Builder
	switch format {
	case "json":
		return string(fail.Must(json.MarshalIndent([]group{top}, "", "  ")))
	case "yaml":
		top.writeYAML(&out, "- ", "  ")
		return strings.TrimSuffix(out.String(), "\n")
	}
	out.WriteString(`<explain xmlns="http://www.postgresql.org/2009/explain">`)
	group{{"Query", top}}.writeXML(&out)
	return out.String() + "</explain>"
}

func (n *node) properties() group {
	label, relation, _ := strings.Cut(n.label, " on ")
	label, index, _ := strings.Cut(label, " using ")
	relation, _, _ = strings.Cut(relation, " ")
	var g group
	for _, p := range []property{{"Node Type", label}, {"Index Name", index}, {"Relation Name", relation}} {
		if p.value != "" {
			g = append(g, p)
		}
	}
	for _, note := range n.notes {
		if text := note.text(); text != "" {
			g = append(g, property{note.title, text})
		}
	}
	var plans []group
	for _, child := range n.children {
		plans = append(plans, child.properties())
	}
	if plans != nil {
		g = append(g, property{"Plans", plans})
	}
	return g
}

// MarshalJSON keeps the order of the properties.
func (g group) MarshalJSON() ([]byte, error) {
	members := make([]string, len(g))
	for i, p := range g {
		members[i] = strconv.Quote(p.name) + ":" + string(fail.Must(json.Marshal(p.value)))
	}
	return []byte("{" + strings.Join(members, ",") + "}"), nil
}

func (g group) writeYAML(out *strings.Builder, lead, indent string) {
	for _, p := range g {
		out.WriteString(lead + p.name + ":")
		lead = indent
		switch v := p.value.(type) {
		case group:
			out.WriteString("\n")
			v.writeYAML(out, indent+"  ", indent+"  ")
		case []group:
			out.WriteString("\n")
			for _, member := range v {
				member.writeYAML(out, indent+"  - ", indent+"    ")
			}
		default:
			out.WriteString(" " + string(fail.Must(json.Marshal(v))) + "\n")
		}
	}
}

func (g group) writeXML(out *strings.Builder) {
	for _, p := range g {
		tag := strings.ReplaceAll(p.name, " ", "-")
		out.WriteString("<" + tag + ">")
		switch v := p.value.(type) {
		case group:
			v.writeXML(out)
		case []group:
			for _, member := range v {
				group{{"Plan", member}}.writeXML(out)
			}
		default:
			fail.If(xml.EscapeText(out, fmt.Append(nil, v)))
		}
		out.WriteString("</" + tag + ">")
	}
}
