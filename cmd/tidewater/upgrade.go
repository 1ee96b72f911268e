package main

import (
	"github.com/spf13/cobra"

	"tidewater/internal/server/admin"
)

func init() {
	upgrade := &cobra.Command{
		Use:   "upgrade",
		Short: "Finish an upgrade to a new release",
		Long: `To upgrade, restart one node at a time with the new release. The cluster keeps its format meanwhile, so any node
can go back to the release before. "tidewater upgrade finalize" ends that.`,
		Example: "  tidewater upgrade finalize --url http://10.1.0.1:8432",
		Args:    cobra.NoArgs, // so that a misspelt command fails
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	finalize := &cobra.Command{
		Use:   "finalize",
		Short: "Begin to use the new release's format, and end the way back",
		Long: `Raise the cluster's format to that of its new release. This cannot be undone. It is refused unless every member
is within reach and runs that release. Commits pause as for a restart of the adjudicator. It is safe to repeat.`,
		Example: upgrade.Example,
		Args:    cobra.NoArgs,
	}
	upgrade.AddCommand(talking(finalize, func(client *admin.Client, _ []string) error {
		return client.Finalize(finalize.Context(), finalize.OutOrStdout())
	}))
	root.AddCommand(upgrade)
}
