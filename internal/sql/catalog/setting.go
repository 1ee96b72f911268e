package catalog

import (
	"cmp"
	"slices"
)

// Setting is a run-time parameter with which connections begin, from ALTER ROLE or ALTER DATABASE.
type Setting struct {
	// Database is 0, and Role is "", if it is for all.
	Database    uint32 `json:",omitempty"`
	Role        string `json:",omitempty"`
	Name, Value string
}

// SettingsFor returns those that apply to a connection. Each overrides those before it.
func (c *Catalog) SettingsFor(database uint32, role string) []Setting {
	list := slices.DeleteFunc(slices.Clone(c.Settings), func(s Setting) bool {
		return cmp.Or(s.Database, database) != database || cmp.Or(s.Role, role) != role || s.Name == NameSpaceSetting
	})
	slices.SortStableFunc(list, func(a, b Setting) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Database, b.Database))
	})
	return list
}

// FunctionSetting is a SET clause of a function. Value is as it was written, and Shown as SHOW gives it.
type FunctionSetting struct{ Name, Value, Shown string }
