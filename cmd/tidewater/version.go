package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tidewater/internal/base/build"
	"tidewater/internal/base/wire"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Print the release, its commit and its format",
		Args:  cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintf(cmd.OutOrStdout(), "tidewater %s, commit %s, %v\n", build.Release, build.Commit(), wire.Spoken)
		},
	})
}
