package catalog

import "tidewater/internal/base/pgerr"

// Each schema change writes the catalog's text, compressed, and each node then reads it before its next transaction.
// So it is bounded, and no ordinary role can use up the bound. A table of ten columns takes about 1 KiB.
const (
	maxBytes      = 16 << 20
	maxOwnedBytes = maxBytes / 2
)

// CheckGrowth returns 54000 if an image has grown beyond a bound since another. A catalog that is over one can still shrink.
func (m *Image) CheckGrowth(before *Image) error {
	size := m.Size()
	if size > maxBytes && size > before.Size() {
		return pgerr.New(pgerr.LimitExceeded, "the definitions of all databases may take %d MiB; drop some tables or functions", maxBytes>>20)
	}
	if size <= maxOwnedBytes {
		return nil
	}
	had, has := before.bytesByOwner(), m.bytesByOwner()
	for _, role := range m.Catalog.Roles {
		if owned := has[role.Name]; !role.Superuser && owned > max(maxOwnedBytes, had[role.Name]) {
			return pgerr.New(pgerr.LimitExceeded, "the definitions of what role %q owns may take %d MiB; drop some tables or functions",
				role.Name, maxOwnedBytes>>20)
		}
	}
	return nil
}

func (m *Image) bytesByOwner() map[string]int {
	owned := map[string]int{}
	for _, o := range m.objects {
		if v, hasOwner := o.value.Interface().(interface{ Object() Object }); hasOwner {
			owned[*v.Object().Owner] += len(o.line)
		}
	}
	return owned
}
