package types

import (
	"cmp"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	_ "time/tzdata" // Before format 12, a machine with no zone files must still know the zones.

	"github.com/KarpelesLab/gotz"

	"tidewater/internal/base/wire"
)

// Zones is a set of rules for the named time zones. Indexes and stored values depend on it, so it changes only with the format.
type Zones uint8

// The sets, from the newest.
const (
	// OwnZones are the program's copy of the IANA database. The copy in package time will not do: it yields to ZONEINFO and to the
	// machine's files, and changes with the toolchain.
	OwnZones Zones = iota
	// MachineZones are each machine's files.
	MachineZones
	// FewerZones are those, without the abbreviations that came with format 10.
	FewerZones
)

// ZonesOf returns those of a format.
func ZonesOf(format wire.Format) Zones {
	switch {
	case format < wire.Format10:
		return FewerZones
	case format < wire.Format12:
		return MachineZones
	}
	return OwnZones
}

// clusterFormat is of the process, since a text is read as a time in many places that know of no catalog. None of them computes what is indexed.
var clusterFormat atomic.Pointer[func() wire.Format]

// FollowFormat says where ClusterFormat comes from.
func FollowFormat(format func() wire.Format) { clusterFormat.Store(&format) }

// ClusterFormat is the format whose meanings hold wherever no catalog says otherwise.
func ClusterFormat() wire.Format {
	if format := clusterFormat.Load(); format != nil {
		return (*format)()
	}
	return wire.Spoken.Newest
}

// ClusterZones are those of ClusterFormat.
func ClusterZones() Zones { return ZonesOf(ClusterFormat()) }

type zoneSource struct {
	name string
	own  bool
}

// loadedZones has the zone of each zoneSource that has been found, and zoneSources the way back.
var loadedZones, zoneSources sync.Map

// load returns nil if no zone has just that name.
func (z Zones) load(name string) *time.Location {
	source := zoneSource{name, z == OwnZones}
	if known, ok := loadedZones.Load(source); ok {
		return known.(*time.Location)
	}
	zone, err := source.read()
	if err != nil {
		return nil
	}
	// A machine's file has any number of names, such as Europe//Paris, which must not fill the memory.
	if source.own || OwnZones.load(name) != nil {
		zoneSources.Store(zone, source)
		loadedZones.Store(source, zone)
	}
	return zone
}

func (s zoneSource) read() (*time.Location, error) {
	if !s.own {
		return time.LoadLocation(s.name)
	}
	zone, err := gotz.Load(plainName(s.name))
	if err != nil {
		return nil, err
	}
	return zone.Location()
}

// plainName returns IANA's for a name that operating systems add. The files in right/ differ by leap seconds, which timestamps do not count.
func plainName(name string) string {
	folder, rest, _ := strings.Cut(name, "/")
	switch {
	case name == "posixrules":
		return "America/New_York"
	case folder != "posix" && folder != "right" || rest == "":
		return name
	case rest == "UTC":
		return "Etc/UTC" // Each name needs a Location of its own, and UTC's is shared.
	}
	return rest
}

// nameOf returns the name by which one of OwnZones was loaded.
func nameOf(zone *time.Location) string {
	if source, ok := zoneSources.Load(zone); ok {
		return source.(zoneSource).name
	}
	return zone.String()
}

// Of returns these rules for a zone that may have been loaded by others, as that of a connection which outlasts an upgrade.
func (z Zones) Of(zone *time.Location) *time.Location {
	if zone == nil {
		return nil
	}
	if source, ok := zoneSources.Load(zone); ok && source.(zoneSource).own != (z == OwnZones) {
		return cmp.Or(z.load(source.(zoneSource).name), zone)
	}
	return zone
}
