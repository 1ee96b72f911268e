package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tidewater/internal/base/build"
	"tidewater/internal/base/wire"
	"tidewater/internal/server/admin"
)

func init() { root.AddCommand(newVersion(), newUpgrade()) }

func newVersion() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the release, its commit, and the cluster versions that it speaks",
		Long: `Print the release, its commit, and the cluster versions that it speaks. The commit is unknown if the Go tool
recorded none, as under "go run" or -buildvcs=false. deploy/package always records it.`,
		Args: cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintf(cmd.OutOrStdout(), "tidewater %s, commit %s, cluster %v\n", build.Release, build.Commit(), wire.Spoken)
		},
	}
}

func newUpgrade() *cobra.Command {
	upgrade := &cobra.Command{
		Use:   "upgrade",
		Short: "End an upgrade, once every node runs the new release",
		Args:  cobra.NoArgs, // so that a misspelt command fails
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	finalize := &cobra.Command{
		Use:   "finalize",
		Short: "Raise the cluster's version to the highest that all its nodes speak",
		Long: `Raise the cluster's version to the highest that all its nodes speak. Until then the cluster keeps to its old formats,
and any node may go back to the release before. Afterwards none can. Every member must be up. Commits do not pause.`,
		Example: "  tidewater upgrade finalize --url http://10.1.0.1:8432",
		Args:    cobra.NoArgs,
	}
	upgrade.AddCommand(talking(finalize, func(client *admin.Client, _ []string) error {
		return client.Finalize(finalize.Context(), finalize.OutOrStdout())
	}))
	return upgrade
}
