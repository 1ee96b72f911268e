package main

import (
	"github.com/spf13/cobra"

	"tidewater/internal/server/admin"
	"tidewater/internal/server/backup"
)

func init() { root.AddCommand(newBackup(), newRestore()) }

func newBackup() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy the whole database, as of one timestamp, while traffic runs",
		Long: `Copy the whole database, as of one timestamp, while traffic runs: rows, indexes, functions, roles and the
fates of named transactions. It has every commit that was acknowledged before it began, and must end within an hour.
The file is compressed, and not encrypted.`,
		Example: "  tidewater backup monday.backup --url http://10.1.0.1:8432",
		Args:    cobra.ExactArgs(1),
	}
	rate := cmd.Flags().Int("rate", backup.DefaultRate, "the most `rows` to read a second, index entries included")
	cmd.AddCommand(&cobra.Command{
		Use:     "check FILE",
		Short:   "Read a backup through, and fail if it is damaged or partial",
		Example: "  tidewater backup check monday.backup",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return backup.Check(cmd.Context(), args[0], cmd.OutOrStdout())
		},
	})
	return talking(cmd, func(client *admin.Client, args []string) error {
		return backup.Take(cmd.Context(), client, args[0], *rate, cmd.OutOrStdout())
	})
}

func newRestore() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Load a backup into a new cluster of any size",
		Long: `Load a backup into a new cluster of any size. The whole file is checked before anything is changed.
The tables appear all at once, at the end. If a restore is interrupted, run it again.`,
		Example: "  tidewater restore monday.backup --url http://10.1.0.1:8432",
		Args:    cobra.ExactArgs(1),
	}
	return talking(cmd, func(client *admin.Client, args []string) error {
		return backup.Restore(cmd.Context(), client, args[0], cmd.OutOrStdout())
	})
}
