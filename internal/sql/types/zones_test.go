package types

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"
	"unicode"

	"github.com/KarpelesLab/gotz"
)

// A new toolchain or module may bring other rules, and nodes of two builds would then index a row differently. So they come only with
// a new format, which keeps the old ones for the cluster that has yet to be finalized. These figures never change for format 12.
func TestRulesOfZonesAndLettersAreThoseOfTheFormat(t *testing.T) {
	sum, count := sha256.New(), 0
	for _, name := range slices.Sorted(slices.Values(gotz.Names())) {
		zone := OwnZones.load(name)
		if zone == nil {
			continue
		}
		count++
		for at := time.Date(1800, 1, 1, 0, 0, 0, 0, zone); at.Year() < 2040; at = at.Add(90 * 24 * time.Hour) {
			abbreviation, offset := at.Zone()
			fmt.Fprintln(sum, name, abbreviation, offset)
		}
		rules, _ := gotz.Load(name)
		fmt.Fprintln(sum, rules.Types(), rules.Transitions(), rules.ExtendRaw())
	}
	const want = "Unicode 15.0.0, 598 zones, 8efdffe711d5fdb3"
	if got := fmt.Sprintf("Unicode %s, %d zones, %.8x", unicode.Version, count, sum.Sum(nil)); got != want {
		t.Errorf("this build has %s, and format 12 has %s", got, want)
	}
}
