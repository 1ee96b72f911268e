package plan

import (
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// mayGoBack reports whether a node of format 9 may yet have to run what is defined now. If it could not, it would refuse every write of the table.
func (s *Schema) mayGoBack() bool {
	return s.Catalog.Format < wire.Format10 && s.library.Format() < wire.Format10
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
