// Package build says which program this is.
package build

import (
	"runtime/debug"
	"strings"
	"sync"
)

// Release is the number of the release that this source is, or follows.
const Release = "0.1.0"

// commit is set by the linker in deploy/package. `git archive` fills it in too.
var commit = "$Format:%H$"

// Commit returns the commit that the program was built from, with "-modified" if the checkout had changes. It is
// "unknown" if the Go tool recorded none, as under `go run` or -buildvcs=false.
var Commit = sync.OnceValue(func() string {
	if !strings.HasPrefix(commit, "$") {
		return commit
	}
	revision, changes := "unknown", ""
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			if s.Key == "vcs.revision" {
				revision = s.Value
			} else if s.Key == "vcs.modified" && s.Value == "true" {
				changes = "-modified"
			}
		}
	}
	return revision + changes
})
