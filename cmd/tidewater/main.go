// Tidewater is a transactional database for three sites that speaks PostgreSQL's protocol.
//
// This package holds flags and nothing else. Each command lives in a file of its own, and adds
// itself to root in an init function.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

var root = &cobra.Command{
	Use:   "tidewater",
	Short: "A transactional database for three sites that speaks PostgreSQL's protocol",
	Example: `  tidewater demo
  tidewater lab up --dir /tmp/lab`,
	SilenceUsage:      true,
	SilenceErrors:     true,
	CompletionOptions: cobra.CompletionOptions{HiddenDefaultCmd: true},
}

// lasting is a failure that no restart mends. Its exit status tells systemd so.
type lasting struct{ error }

const lastingStatus = 3

// main ends the command's context at the first SIGINT or SIGTERM, so that it can clean up, and
// leaves the second to end the process.
func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "tidewater:", err)
		if _, is := errors.AsType[lasting](err); is {
			os.Exit(lastingStatus)
		}
		os.Exit(1)
	}
}
