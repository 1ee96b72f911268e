package main

import (
	"errors"

	"github.com/spf13/cobra"

	"tidewater/internal/server/admin"
	"tidewater/internal/server/backup"
)

func init() { root.AddCommand(newBackup(), newArchive(), newRestore()) }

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

func newArchive() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "archive DIR",
		Short: "Keep a copy of every commit, so that a backup can be restored to any later point in time",
		Long: `Keep a copy of every commit in a folder, so that a backup can be restored to any later point in time. Start it
before the backup, and leave it running. Give --url for several nodes: it moves on to the next when one fails.
After a restart it goes on where it was, if the cluster still has that history. The files are compressed, and not encrypted.`,
		Example: "  tidewater archive /var/backups/commits --url http://10.3.0.1:8432 --url http://10.1.0.1:8432",
		Args:    cobra.ExactArgs(1),
	}
	every := cmd.Flags().Duration("every", backup.DefaultEvery, "how much time each file covers, which is about how far the archive lags")
	cmd.AddCommand(&cobra.Command{
		Use:     "check DIR",
		Short:   "Read an archive through, say what it covers, and fail if it is damaged or has a gap",
		Example: "  tidewater archive check /var/backups/commits",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return backup.CheckArchive(cmd.Context(), args[0], cmd.OutOrStdout())
		},
	})
	urls := cmd.Flags().StringArray("url", nil, "the `URL` of a node; repeat it for others")
	cobra.CheckErr(cmd.MarkFlagRequired("url"))
	connect := loginFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) (err error) {
		nodes := make([]*admin.Client, len(*urls))
		for i, url := range *urls {
			if nodes[i], err = connect(url); err != nil {
				return err
			}
		}
		return backup.Archive(cmd.Context(), nodes, args[0], *every, cmd.OutOrStdout())
	}
	return cmd
}

func newRestore() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Load a backup into a new cluster of any size, as it was or at a later point in time",
		Long: `Load a backup into a new cluster of any size. With --archive, load the database as it was just --before a later
commit or time, or else at the archive's end. All is checked before anything is changed. The tables appear all at
once, at the end. If a restore is interrupted, run it again, to the same point.`,
		Example: `  tidewater restore monday.backup --url http://10.1.0.1:8432
  tidewater restore monday.backup --archive /var/backups/commits --before '2027-01-05 14:30:00' --url http://10.1.0.1:8432`,
		Args: cobra.ExactArgs(1),
	}
	var point backup.Point
	f := cmd.Flags()
	f.StringVar(&point.Archive, "archive", "", "the `folder` that \"tidewater archive\" has written")
	before := f.String("before", "", "the first commit to leave out: its `commit_ts`, or a time, by default in UTC")
	f.StringVar(&point.Scratch, "scratch", "", "a `folder` with room for all rows that were written since the backup (default $TMPDIR)")
	return talking(cmd, func(client *admin.Client, args []string) (err error) {
		if f.Changed("before") && point.Archive == "" {
			return errors.New("--before needs --archive")
		}
		if f.Changed("before") {
			if point.Before, err = backup.ParseMoment(*before); err != nil {
				return err
			}
		}
		return backup.Restore(cmd.Context(), client, args[0], point, cmd.OutOrStdout())
	})
}
