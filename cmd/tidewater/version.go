package main

import (
	"fmt"
	"runtime/debug"

	"github.com/spf13/cobra"

	"tidewater/internal/base/wire"
)

// release is the one that this source leads up to.
const release = "0.1.0-dev"

// stampedCommit is set by deploy/package.
var stampedCommit string

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Print the release, its commit and its format",
		Args:  cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintf(cmd.OutOrStdout(), "tidewater %s, commit %s, %v\n", release, commit(), wire.Spoken)
		},
	})
}

// commit returns what the Go tool recorded of the checkout. It records nothing under `go run`, or outside a repository.
func commit() string {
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
