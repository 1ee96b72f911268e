// Package build says which program this is.
package build

import (
	"runtime/debug"
	"sync"
)

// Release is the number that the changelog begins with. Between releases it ends in -dev.
const Release = "0.3.1-dev"

// stampedCommit is set by deploy/package.
var stampedCommit string

// Short is the release and the start of its commit. It travels in every ping.
var Short = sync.OnceValue(func() string {
	commit := Commit()
	return Release + "+" + commit[:min(len(commit), 8)]
})

// Commit returns the stamp, or else what the Go tool recorded of the checkout. It records nothing under `go run`, or outside a repository.
func Commit() string {
	if stampedCommit != "" {
		return stampedCommit
	}
	revision, changes := "unknown", ""
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			if s.Key == "vcs.revision" {
				revision = s.Value
			} else if s.Key == "vcs.modified" && s.Value == "true" {
				changes = " with changes"
			}
		}
	}
	return revision + changes
}
