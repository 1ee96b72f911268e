package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tidewater/internal/server/dev"
)

func init() { root.AddCommand(newDev()) }

func newDev() *cobra.Command {
	var options dev.Options
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a database for a laptop or for CI",
		Long: `Run a database for a laptop or for CI: three sites in one process, on loopback, with no delays and no password.
Once it serves, it prints its URL, which is all of its standard output. It keeps its data, and ends on SIGINT or SIGTERM.`,
		Example: `  tidewater dev
  tidewater dev --port 0 --dir /tmp/test-db`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			options.Ready = func(sql, console string) {
				fmt.Fprintln(cmd.OutOrStdout(), sql)
				fmt.Fprintf(cmd.ErrOrStderr(), "The data is in %s, and the console at %s. Ctrl-C ends the database.\n", options.Dir, console)
			}
			return dev.Run(cmd.Context(), options)
		},
	}
	cmd.Flags().Uint16Var(&options.Port, "port", 5432, "the `port` for SQL; 0 takes any that is free")
	cmd.Flags().StringVar(&options.Dir, "dir", "tidewater-dev", "the `folder` for the data and the log")
	return cmd
}
