package plan

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
)

// dependencies are what a unit's code rests on and reaches, over all its statements.
type dependencies struct {
	// definitions are those that it has looked up, with names in any schema. checked has the names only where it has looked.
	definitions, checked []keys.Definition
	calls                []*Routine
	// targetTables has each table that a statement of the unit writes to.
	targetTables []*catalog.Table
	// typeSources are the enums and relations from which it has taken types by way of the search path.
	typeSources []catalog.Object
	// found, if set, is told of each relation and each user's function that a name may mean by way of the search path.
	found func(catalog.Object)
}

func (deps *dependencies) relyOn(d keys.Definition) { deps.relyOnPart(d, d) }

// relyOnPart notes a definition, of which only some parts concern a commit.
func (deps *dependencies) relyOnPart(d keys.Definition, checked ...keys.Definition) {
	if !slices.Contains(deps.definitions, d) {
		deps.definitions = append(deps.definitions, d)
	}
	for _, part := range checked {
		if !slices.Contains(deps.checked, part) {
			deps.checked = append(deps.checked, part)
		}
	}
}

func (deps *dependencies) noteTypeSource(qualifier string, o catalog.Object) {
	if qualifier == "" && !slices.ContainsFunc(deps.typeSources, func(known catalog.Object) bool { return known.OID == o.OID }) {
		deps.typeSources = append(deps.typeSources, o)
	}
}

// Targets returns the OIDs of the tables, but for temporary ones, that the unit and its functions are known to write to.
// Like AllEffects, it must not be used while a function is being compiled.
func (deps *dependencies) Targets() (oids []uint32) {
	tables := slices.Clip(deps.targetTables)
	for _, r := range reachable(deps.calls) {
		tables = append(tables, r.unit.targetTables...)
	}
	for _, t := range tables {
		if !t.Temporary() {
			oids = append(oids, t.OID)
		}
	}
	slices.Sort(oids)
	return slices.Compact(oids)
}

// OnlyReads reports whether neither the unit nor a function that is bound with it has an INSERT, UPDATE or DELETE.
// Like AllEffects, it must not be used while a function is being compiled.
func (deps *dependencies) OnlyReads() bool {
	return deps.targetTables == nil && !slices.ContainsFunc(reachable(deps.calls), func(r *Routine) bool { return r.unit.targetTables != nil })
}

// ActsInFunctions reports whether a function that the unit can reach calls a volatile Native, such as nextval.
// Like AllEffects, it must not be used while a function is being compiled.
func (deps *dependencies) ActsInFunctions() bool {
	return slices.ContainsFunc(reachable(deps.calls), func(r *Routine) bool { return r.unit.actingNatives > 0 })
}

// CallsFunctions reports whether the unit calls a function that a user has written.
func (deps *dependencies) CallsFunctions() bool {
	return slices.ContainsFunc(deps.calls, func(r *Routine) bool { return r.native == nil })
}

// CallsOnly reports whether every function that the unit can reach is a Native with one of the names.
func (deps *dependencies) CallsOnly(names []string) bool {
	return !slices.ContainsFunc(reachable(deps.calls), func(r *Routine) bool { return r.native == nil || !slices.Contains(names, r.native.Name) })
}
