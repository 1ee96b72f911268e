package main

import (
	"github.com/spf13/cobra"

	"tidewater/internal/base/config"
	"tidewater/internal/server/admin"
)

func init() {
	member := &cobra.Command{
		Use:   "member",
		Short: "Add, drain and remove nodes while traffic runs",
		Long:  "Add, drain and remove nodes while traffic runs. Each command shows its progress until it is done, and is safe to repeat.",
		Example: `  tidewater member add east-3 --cluster cluster.toml --url http://10.1.0.1:8432
  tidewater member remove east-1 --url http://10.1.0.2:8432`,
		Args: cobra.NoArgs, // so that a misspelt command fails
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	member.AddCommand(newMemberAdd(), newMemberDrain(), newMemberRemove(), newMemberAbandon())
	root.AddCommand(member)
}

func newMemberAdd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME",
		Short: "Take in a new node, or take back a drain",
		Long: `Take in a new node, and wait until it has its share of its site's rows. First add it to the cluster file,
and start it with that file and an empty data folder. The URL is that of a node that is already a member.`,
		Example: "  tidewater member add east-3 --cluster cluster.toml --url http://10.1.0.1:8432",
		Args:    cobra.ExactArgs(1),
	}
	file := cmd.Flags().String("cluster", "", "a cluster `file` that lists the new node")
	cobra.CheckErr(cmd.MarkFlagRequired("cluster"))
	return talking(cmd, func(client *admin.Client, args []string) error {
		cluster, err := config.Load(*file)
		if err != nil {
			return err
		}
		entry, err := cluster.Node(args[0])
		if err != nil {
			return err
		}
		return client.Add(cmd.Context(), entry, cmd.OutOrStdout())
	})
}

func newMemberDrain() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain NAME",
		Short: "Move a node's roles and rows to the rest of its site",
		Long: `Move a node's roles and rows to the rest of its site. It stays a member and still answers clients, but its
/readyz fails. A restart needs none of this: SIGTERM is enough.`,
		Example: "  tidewater member drain east-1 --url http://10.1.0.2:8432",
		Args:    cobra.ExactArgs(1),
	}
	return talking(cmd, func(client *admin.Client, args []string) error {
		return client.Drain(cmd.Context(), args[0], cmd.OutOrStdout())
	})
}

func newMemberRemove() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "remove NAME",
		Short:   "Drain a node, which may be dead, and forget it",
		Long:    "Drain a node, which may be dead, and forget it. From then on it refuses clients, so move them first.",
		Example: "  tidewater member remove east-1 --url http://10.1.0.2:8432",
		Args:    cobra.ExactArgs(1),
	}
	return talking(cmd, func(client *admin.Client, args []string) error {
		return client.Remove(cmd.Context(), args[0], cmd.OutOrStdout())
	})
}

func newMemberAbandon() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "abandon SITE|NODE...",
		Short: "Have a cluster that waits for a lost site go on without it",
		Long: `Have a cluster that waits for a lost site, or for lost nodes, go on without them. That is needed only if
"tidewater status" says that it waits, and they will never come back with their disks. It says what could be
lost, and changes nothing without --accept-loss. The abandoned nodes are refused until they have been wiped.`,
		Example: "  tidewater member abandon west --url http://10.1.0.1:8432",
		Args:    cobra.MinimumNArgs(1),
	}
	// With this a cluster that would wait for ever commits again. It is off because no rule can tell a good disk from an old copy,
	// with which acknowledged commits are lost without a word. Give it only if the lost nodes will never be back, and the disks
	// that are left are the ones that were last written. No gain was measured. See journal/doubt.md (85781eb).
	sure := cmd.Flags().Bool("accept-loss", false, "go on, although commits are lost if a disk that is left is old")
	return talking(cmd, func(client *admin.Client, args []string) error {
		return client.Abandon(cmd.Context(), args, *sure, cmd.OutOrStdout())
	})
}
