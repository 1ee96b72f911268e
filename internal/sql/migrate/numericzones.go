package migrate

import (
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/types"
)

// Before format 10, a function with SET timezone = 9 was shown that number, which AT TIME ZONE reads with the other sign.

func showsNumericZone(s catalog.FunctionSetting) bool {
	_, err := strconv.ParseFloat(s.Shown, 64)
	return err == nil && strings.EqualFold(s.Name, "timezone")
}

func hasNumericZone(c *catalog.Catalog) bool {
	return slices.ContainsFunc(c.Functions, func(f *catalog.Function) bool { return slices.ContainsFunc(f.Settings, showsNumericZone) })
}

// nameNumericZones has such functions show the zone's name.
func nameNumericZones(c *catalog.Catalog) {
	for _, f := range c.Functions {
		if i := slices.IndexFunc(f.Settings, showsNumericZone); i >= 0 {
			f.Settings[i].Shown = types.ZoneName(f.Settings[i].Shown)
		}
	}
}
