package catalog

import (
	"math"

	"tidewater/internal/base/keys"
)

// Weight returns the size of a definition's encoding, where a number counts as one byte. So new ids add none.
// Digits within a string count in full.
func Weight(v any) (weight int) {
	quoted, escaped, inNumber := false, false, false
	for _, b := range marshal(v) {
		digit := !quoted && '0' <= b && b <= '9'
		if !digit || !inNumber {
			weight++
		}
		quoted, escaped, inNumber = quoted != (b == '"' && !escaped), b == '\\' && !escaped, digit
	}
	return weight
}

// SizesByOwner returns the Weight of what each role owns, with its own settings.
func (c *Catalog) SizesByOwner() map[string]int {
	sizes := map[string]int{}
	addSizes(sizes, c.Tables)
	addSizes(sizes, c.Functions)
	addSizes(sizes, c.Sequences)
	addSizes(sizes, c.Views)
	addSizes(sizes, c.Enums)
	addSizes(sizes, c.Extensions)
	addSizes(sizes, c.Defaults)
	addSizes(sizes, c.Publications)
	for _, d := range c.Databases {
		sizes[d.Owner] += Weight([]any{d.Name, d.Grants, d.FeedGrants, d.Comment})
		for _, s := range d.Schemas {
			sizes[d.OwnerOf(s)] += Weight(s)
		}
	}
	for _, r := range c.Roles {
		sizes[r.Name] += Weight(r)
	}
	for _, s := range c.Settings {
		owner := s.Role
		if d := c.Database(s.Database); owner == "" && d != nil {
			owner = d.Owner
		}
		sizes[owner] += Weight(s)
	}
	return sizes
}

func addSizes[T interface{ Object() Object }](sizes map[string]int, list []T) {
	for _, v := range list {
		sizes[*v.Object().Owner] += Weight(v)
	}
}

// lastOID leaves room for the OID of an enum's arrays.
const lastOID = math.MaxUint32 - 4

// idsLeft returns how many more times NewID can be called.
func (c *Catalog) idsLeft() int64 {
	if c.NextID < keys.FirstLoneTable {
		return int64(keys.LastFamily+1-c.NextID) + int64(keys.LastLoneTable+1-keys.FirstLoneTable)
	}
	return int64(keys.LastLoneTable + 1 - c.NextID)
}

// IDsSince returns how many times NewID has been called since an earlier version.
func (c *Catalog) IDsSince(old *Catalog) int64 { return old.idsLeft() - c.idsLeft() }

// NumbersLeft returns how many more ids or OIDs there are, whichever is less.
func (c *Catalog) NumbersLeft() int64 { return min(c.idsLeft(), lastOID-int64(c.NextOID)) }
