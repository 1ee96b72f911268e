package wire

import "fmt"

// Version numbers the formats of all that nodes send to each other or keep on disk.
//
// A program speaks a range of versions, and a cluster has one, which its council decides. It rises only when an
// operator asks and every member speaks a higher one, and it never falls. Until then no node stores anything, or relies
// on anything, that the cluster's version lacks, so any node may go back to the program that it ran before.
//
// To change a format, add a version and code the new layout under Codec.Since. A connection has the highest version that
// both ends speak, and a stored record names its own. CONTRIBUTING.md has the steps.
type Version uint8

const (
	// First is the first version from which a cluster can be upgraded in place.
	First Version = 5 + iota
	// Archive lets the commit log be archived, and stores past epochs in a fifth of the room.
	Archive
	// Overlap lets a council decide on a cut that the logs have yet to reach, and answers reads through the log.
	// It also compresses light streams between sites by their history, and tells which links are Scarce.
	Overlap

	latest = iota + First - 1
)

// Range is the versions that a program can run a cluster at.
type Range struct{ Oldest, Newest Version }

// Spoken is this program's range.
var Spoken = spoken()

// narrowed, such as "5-5", is set by the linker, for tests that need an older or a newer program.
var narrowed string

func spoken() Range {
	r := Range{First, latest}
	if narrowed == "" {
		return r
	}
	if _, err := fmt.Sscanf(narrowed, "%d-%d", &r.Oldest, &r.Newest); err != nil || r.Oldest < First || r.Newest > latest {
		panic("this program cannot speak the versions " + narrowed)
	}
	return r
}

// Has reports whether the range includes a version.
func (r Range) Has(v Version) bool { return r.Oldest <= v && v <= r.Newest }

func (r Range) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprint("version ", r.Oldest)
	}
	return fmt.Sprintf("versions %d to %d", r.Oldest, r.Newest)
}

// Fields implements Value.
func (r *Range) Fields(c *Codec) {
	Int(c, &r.Oldest)
	Int(c, &r.Newest)
}

// Runnable says why this program cannot be a node of a cluster at the version, and what to do, or returns nil.
func (v Version) Runnable() error {
	switch {
	case v < First:
		return fmt.Errorf("it has version %d, from before upgrades in place, and this program speaks %v; "+
			"back it up with the program that wrote it, and restore that into a new cluster", v, Spoken)
	case v < Spoken.Oldest:
		return fmt.Errorf("it has version %d, and this program speaks only %v; "+
			"first upgrade to a release that speaks both, and finalize that", v, Spoken)
	case v > Spoken.Newest:
		return fmt.Errorf("it has version %d, and this program speaks only %v; "+
			"an upgrade that has been finalized cannot be undone, so run the newer release", v, Spoken)
	}
	return nil
}

// Readable is Runnable for a stored record, which may be older than its cluster's version.
func (v Version) Readable() error {
	if First <= v && v <= Spoken.Newest {
		return nil
	}
	return v.Runnable()
}

// Append appends value's encoding in the version to buf.
func (v Version) Append(buf []byte, value Value) []byte {
	c := Codec{buf: buf, version: v}
	value.Fields(&c)
	return c.buf
}

// Decode fills value from all of buf, which was encoded in the version.
func (v Version) Decode(buf []byte, value Value) error {
	c := Codec{buf: buf, decoding: true, version: v}
	value.Fields(&c)
	if c.More() {
		return ErrMalformed
	}
	return c.Err()
}

// Since reports whether the encoding has what a version added. One that was given no version has nothing after First.
func (c *Codec) Since(v Version) bool { return c.version >= v }
