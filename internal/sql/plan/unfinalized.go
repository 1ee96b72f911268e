package plan

import (
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// mayGoBack reports whether a node of format 9 may yet have to run what is defined now. If it could not, it would refuse every write of the table.
func (s *Schema) mayGoBack() bool { return s.before(wire.Format10) }

// format returns the one whose meanings hold. It is the catalog's, and not the cluster's, which rises first: an index
// may be trusted only under the meanings by which it was made or audited.
func (s *Schema) format() wire.Format {
	if s.Catalog == s.library.NoCatalog {
		return s.library.Format()
	}
	return s.Catalog.Format
}

// before reports whether the meanings of a format are yet to come.
func (s *Schema) before(format wire.Format) bool { return s.format() < format }

// Zones returns the rules of time zones that its expressions go by.
func (s *Schema) Zones() types.Zones { return types.ZonesOf(s.format()) }

// Reached reports whether every node has a format, and keeps what it adds to the catalog.
func (s *Schema) Reached(format wire.Format) bool { return !s.before(format) }

// RequireFormat11 refuses a form that a node of an earlier format could not run for this one, or in its place.
func (u *Unit) RequireFormat11(form string) {
	if u.schema.before(wire.Format11) {
		fail.Unsupported("%s, before the upgrade is finalized,", form)
	}
}

// ofFormat10 leaves out what came later, so that all nodes take a call for that of a user's function with the same name.
func (c candidates) ofFormat10(name string) candidates {
	if i := slices.IndexFunc(c.routines, func(r *Routine) bool { return r.native != nil && r.native.OfFormat11 }); i >= 0 {
		c.routines = slices.Delete(c.routines, i, i+1)
	}
	c.builtins = c.builtins && (len(c.routines) == 0 || !builtin.IsOfFormat11(name))
	return c
}

// RequireFinalized refuses a form that such a node cannot compile.
func (u *Unit) RequireFinalized(form string) {
	if u.schema.mayGoBack() {
		fail.Unsupported("%s, before the upgrade is finalized,", form)
	}
}

// refuseNewZone keeps a zone that such a node lacks out of a definition.
func (u *Unit) refuseNewZone(fn *builtin.Func, args []*expr) {
	var zone *expr
	switch {
	case u.naming != qualifying:
	case fn.Name == "timezone":
		zone = args[0]
	case fn.Name == "date_trunc" && len(args) == 3:
		zone = args[2]
	}
	if zone != nil && zone.kind == constant && zone.value.Kind() == types.KindText && types.IsZoneOfFormat10(zone.value.Text()) {
		fail.With("22023", "time zone %q cannot be in a definition until the upgrade has been finalized", zone.value.Text())
	}
}

// refuseNewNative does the same for a function.
func (u *Unit) refuseNewNative(n *Native) {
	if n.OfFormat10 && u.naming == qualifying && u.schema.mayGoBack() {
		fail.With(pgerr.NotSupported, "%s with %d arguments cannot be in a definition until the upgrade has been finalized", n.Name, len(n.Args))
	}
}
