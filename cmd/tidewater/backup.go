package main

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"tidewater/internal/server/admin"
	"tidewater/internal/server/backup"
	"tidewater/internal/server/backup/place"
)

func init() { root.AddCommand(newBackup(), newArchive(), newRestore()) }

const aboutS3 = `
s3://BUCKET/NAME needs AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment.`

// places finds files and folders for a command and those below it.
type places struct {
	cmd              *cobra.Command
	keyFile, scratch string
	// access reads the key only once, since its file may be a pipe.
	access func() (place.Access, error)
}

func newPlaces(cmd *cobra.Command) *places {
	p := &places{cmd: cmd}
	p.access = sync.OnceValues(p.readAccess)
	// It keeps the rows from whoever gets the files. It is off because the operator must first make a key, and loses the
	// backups with it. Give it whenever the files leave the cluster's machines. See journal/backup-places.md.
	cmd.PersistentFlags().StringVar(&p.keyFile, "key-file", "", "a `file` with the key that encrypts and decrypts: see \"tidewater backup keygen\"")
	return p
}

func (p *places) readAccess() (a place.Access, err error) {
	a = place.Access{Stdin: p.cmd.InOrStdin(), Stdout: p.cmd.OutOrStdout(), S3: place.S3FromEnvironment(os.Getenv), Scratch: p.scratch}
	// An empty name, as from a variable that is not set, must not turn encryption off.
	if p.cmd.PersistentFlags().Changed("key-file") {
		a.Key, err = place.ReadKeyFile(p.keyFile)
	}
	return a, err
}

func (p *places) withFile(name string, use func(place.File) error) error {
	access, err := p.access()
	if err != nil {
		return err
	}
	file, err := access.File(name)
	if err != nil {
		return err
	}
	return use(file)
}

func (p *places) folder(name string) (*place.Folder, error) {
	access, err := p.access()
	if err != nil {
		return nil, err
	}
	return access.Folder(name)
}

func newBackup() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup PLACE",
		Short: "Copy the whole database, as of one timestamp, while traffic runs",
		Long: `Copy the whole database, as of one timestamp, while traffic runs: rows, indexes, functions, roles and the
fates of named transactions. It has every commit that was acknowledged before it began. Any superuser may take it.
PLACE is a new file, an address in S3, or - for standard output. The file is compressed, and with --key-file encrypted.` + aboutS3,
		Example: `  tidewater backup monday.backup --url http://10.1.0.1:8432
  tidewater backup s3://vault/monday.backup --key-file backup.pub --url http://10.1.0.1:8432`,
		Args: cobra.ExactArgs(1),
	}
	at := newPlaces(cmd)
	rate := cmd.Flags().Int("rate", backup.DefaultRate, "the most `rows` to read a second, index entries included")
	cmd.AddCommand(&cobra.Command{
		Use:     "check BACKUP",
		Short:   "Read a backup through, and fail if it is damaged or partial",
		Example: "  tidewater backup check monday.backup",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return at.withFile(args[0], func(file place.File) error { return backup.Check(cmd.Context(), file, cmd.OutOrStdout()) })
		},
	}, &cobra.Command{
		Use:     "keygen FILE",
		Short:   "Write a new secret key to a file, and print its public key, which can only encrypt",
		Example: "  tidewater backup keygen backup.key > backup.pub",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			public, err := place.NewKeyFile(args[0])
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), public)
			}
			return err
		},
	})
	return talking(cmd, func(client *admin.Client, args []string) error {
		log := cmd.OutOrStdout()
		if args[0] == place.Pipe {
			if log = cmd.ErrOrStderr(); term.IsTerminal(int(os.Stdout.Fd())) {
				return errors.New("standard output is a terminal; send the backup to a file or a pipe")
			}
		}
		return at.withFile(args[0], func(file place.File) error { return backup.Take(cmd.Context(), client, file, *rate, log) })
	})
}

func newArchive() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "archive PLACE",
		Short: "Keep a copy of every commit, so that a backup can be restored to any later moment",
		Long: `Keep a copy of every commit in a folder or in S3, so that a backup can be restored to any later moment. Start it
before the backup, and leave it running. Give --url for several nodes: it moves on to the next when one fails.
After a restart it goes on where it was. It stops with status 3 if the cluster no longer has those commits.` + aboutS3,
		Example: "  tidewater archive /var/backups/commits --url http://10.3.0.1:8432 --url http://10.1.0.1:8432",
		Args:    cobra.ExactArgs(1),
	}
	at := newPlaces(cmd)
	every := cmd.Flags().Duration("every", backup.DefaultEvery, "how much time each file covers, which is about how far the archive lags")
	cmd.AddCommand(&cobra.Command{
		Use:     "check PLACE",
		Short:   "Read an archive through, say what it covers, and fail if it is damaged or has a gap",
		Example: "  tidewater archive check /var/backups/commits",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			folder, err := at.folder(args[0])
			if err != nil {
				return err
			}
			return backup.CheckArchive(cmd.Context(), folder, cmd.OutOrStdout())
		},
	})
	urls := cmd.Flags().StringArray("url", nil, "the `URL` of a node; repeat it for others")
	connect := loginFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		folder, err := at.folder(args[0])
		if err != nil {
			return err
		}
		nodes := make([]*admin.Client, len(*urls))
		for i, url := range *urls {
			if nodes[i], err = connect(url); err != nil {
				return err
			}
		}
		if err = backup.Archive(cmd.Context(), nodes, folder, *every, cmd.OutOrStdout()); backup.HasEnded(err) {
			return lasting{err}
		}
		return err
	}
	return cmd
}

func newRestore() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore BACKUP",
		Short: "Load a backup into a new cluster, or one table into a running one, as it was or at a later moment",
		Long: `Load a backup into a new cluster of any size, or one --table of it into any cluster. With --archive, load it as it was
just --before a later moment, or else at the archive's end. All files are checked before anything is changed.
The tables appear all at once, at the end. If a restore is interrupted, run it again, to the same moment.
BACKUP is a file, an address in S3, or - for standard input.` + aboutS3,
		Example: `  tidewater restore monday.backup --url http://10.1.0.1:8432
  tidewater restore monday.backup --archive commits --before 2027-01-05T14:30:00Z --table cards --as cards_before --url http://10.1.0.1:8432`,
		Args: cobra.ExactArgs(1),
	}
	var selection backup.Selection
	at, f := newPlaces(cmd), cmd.Flags()
	archive := f.String("archive", "", "the `place` that \"tidewater archive\" has written")
	before := f.String("before", "", "the first `moment` to leave out: a commit timestamp, or an RFC 3339 time")
	f.StringVar(&selection.Table, "table", "", "the `name` of the only table to restore: table, schema.table or database.schema.table")
	f.StringVar(&selection.As, "as", "", "the `name` to give that table (default its own)")
	f.StringVar(&at.scratch, "scratch", "", "a `folder` with room for the backup and for all rows that were written since (default $TMPDIR)")
	return talking(cmd, func(client *admin.Client, args []string) (err error) {
		switch {
		case f.Changed("before") && !f.Changed("archive"):
			return errors.New("--before needs --archive")
		case (f.Changed("as") || f.Changed("table")) && selection.Table == "":
			return errors.New("give the table's name with --table")
		case f.Changed("before"):
			selection.Before, err = backup.ParseMoment(*before)
		}
		if err == nil && f.Changed("archive") {
			selection.Archive, err = at.folder(*archive)
		}
		if err != nil {
			return err
		}
		selection.Scratch = at.scratch
		return at.withFile(args[0], func(file place.File) error {
			return backup.Restore(cmd.Context(), client, file, selection, cmd.OutOrStdout())
		})
	})
}
