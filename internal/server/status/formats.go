package status

import (
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/base/wire"
)

// NewestFormat returns the last that any node within reach speaks.
func (r *Report) NewestFormat() wire.Format {
	newest := r.Format
	for _, n := range r.Nodes {
		newest = max(newest, n.NewestFormat)
	}
	return newest
}

// upgrade says how far an upgrade has come, or is "" if none is under way.
func (r *Report) upgrade() string {
	to := r.NewestFormat()
	if to == r.Format {
		return ""
	}
	var awaited []string
	for _, n := range slices.DeleteFunc(slices.Clone(r.Nodes), func(n Node) bool { return n.NewestFormat == to }) {
		awaited = append(awaited, string(n.Name))
	}
	if awaited != nil {
		return fmt.Sprintf("An upgrade to format %d is under way, and waits for %s.\n", to, strings.Join(awaited, ", "))
	}
	return fmt.Sprintf("All nodes speak format %d. `tidewater upgrade finalize` begins to use it, and ends the way back.\n", to)
}
