package wire

import (
	"fmt"
	"strconv"
)

// Range is the formats at which a release can run a cluster: its own, and at least the one before.
type Range struct{ Oldest, Newest Format }

// Spoken is this release's range.
var Spoken = spoken()

// rehearsal is a format that the linker sets, for tests on real processes that need its release and lack that source.
var rehearsal string

func spoken() Range {
	r := Range{Format9, Format12}
	if newest, err := strconv.Atoi(rehearsal); err == nil {
		r.Newest = Format(newest)
	}
	return r
}

// Next returns the range of the release that follows.
func (r Range) Next() Range { return Range{r.Newest, r.Newest + 1} }

// Has reports whether the range includes a format.
func (r Range) Has(f Format) bool { return r.Oldest <= f && f <= r.Newest }

func (r Range) String() string {
	switch r.Newest {
	case r.Oldest:
		return fmt.Sprint("format ", r.Oldest)
	case r.Oldest + 1:
		return fmt.Sprintf("formats %d and %d", r.Oldest, r.Newest)
	}
	return fmt.Sprintf("formats %d to %d", r.Oldest, r.Newest)
}

// Fields implements Value.
func (r *Range) Fields(c *Codec) {
	Int(c, &r.Oldest)
	Int(c, &r.Newest)
}

// CheckFile returns an error unless the release reads a file of that format. A file may be much older than its cluster's format.
func (r Range) CheckFile(what string, f Format) error {
	if Format4 <= f && f <= r.Newest {
		return nil
	}
	return fmt.Errorf("%s has format %d and this release reads only %d and back to %d; run the release that wrote it", what, f, r.Newest, Format4)
}

// CheckCluster returns an error unless the release can be a node of a cluster that has the format.
func (r Range) CheckCluster(f Format) error {
	switch {
	case f > r.Newest:
		return fmt.Errorf("the cluster has format %d, and this release speaks only %v; an upgrade that has been finalized cannot be undone, so run the newer release", f, r)
	case max(f, Format9) < r.Oldest:
		return fmt.Errorf("the cluster has format %d, and this release speaks only %v; first upgrade to the release before it, and run `tidewater upgrade finalize`", f, r)
	}
	return nil
}
