package session

import (
	_ "embed"
	"strconv"
	"strings"

	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/option"
)

//go:embed inert.txt
var inertTable string

// absentSettings names those of a PostgreSQL server of which no value would be true of a node, such as its files and its log's layout.
//
//go:embed absent.txt
var absentSettings string

// inertDefinitions returns the parameters that no code reads. Each is harmless at any value, or may not leave its initial one.
func inertDefinitions() (list []definition) {
	var section string
	for line := range strings.Lines(inertTable) {
		switch fields := strings.Fields(line); {
		case len(fields) == 0 || fields[0] == "#":
		case len(fields) == 1:
			section = fields[0]
		default:
			d := definition{name: fields[0], initial: strings.Trim(fields[1], "'"), typ: readValueType(fields[2], fields[3:]), apply: remember}
			switch section {
			case "[initial]":
				d.apply = only(d.initial)
			case "[server]":
				d.apply = nil
			}
			list = append(list, d)
		}
	}
	return list
}

func readValueType(name string, details []string) option.Type {
	if name == "enum" {
		return option.Enum(details...)
	}
	if name != "integer" && name != "real" {
		return option.Type{Name: name}
	}
	bound := func(text string) float64 { return fail.Must(strconv.ParseFloat(text, 64)) }
	return option.Type{Name: name, Unit: strings.TrimPrefix(details[0], "-"), Min: bound(details[1]), Max: bound(details[2])}
}
