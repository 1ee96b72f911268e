package main

import (
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"tidewater/internal/base/config"
	"tidewater/internal/harness/lab"
	"tidewater/internal/server/node"
)

func init() {
	root.AddCommand(newNode())
	labCommand.AddCommand(newLabNode())
}

func newNode() *cobra.Command {
	var clusterFile string
	var level slog.Level
	options := node.Options{Machine: node.RealMachine()}
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node, as in production",
		Long:  "Run one node, as in production. SIGTERM drains it: it finishes what it has begun, hands off its ranges and ends. SIGHUP is ignored.",
		Example: `  tidewater node --cluster cluster.toml --name east-1 --data /var/lib/tidewater --certs certs --password-file password
  tidewater node --cluster cluster.toml --name east-1 --data data --insecure`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if options.Cluster, err = config.Load(clusterFile); err != nil {
				return err
			}
			if _, err := options.Cluster.Node(options.Name); err != nil {
				return err
			}
			options.Logger = newLogger(level)
			return node.Run(cmd.Context(), options)
		},
	}
	f := cmd.Flags()
	f.StringVar(&clusterFile, "cluster", "", "the cluster `file`, which is the same on every node")
	f.StringVar(&options.Name, "name", "", "this node's name in the cluster file")
	f.StringVar(&options.DataDir, "data", "", "the `folder` for all of this node's durable state")
	f.StringVar(&options.Listen, "listen", "", "bind this `address` in place of the cluster file's: a host for all three ports, or host:port for the peer port alone")
	// These three are off by default. node.Security says what each gains and costs, and when to turn it on.
	f.StringVar(&options.Security.Certs, "certs", "", "the `folder` with ca.crt and this node's certificate and key; turns on TLS on every port")
	f.StringVar(&options.Security.PasswordFile, "password-file", "", "a `file` with the password of the superuser tidewater, the same on every node; makes every client log in")
	f.BoolVar(&options.Security.Insecure, "insecure", false, "listen beyond loopback even without --certs and --password-file")
	// "debug" shows more, and leaves out no repeated message. It is off because the log then has no bound. Turn it on while
	// looking for a fault. Its cost was not measured, and it has no journal entry; see docs/use/limits.md.
	f.TextVar(&level, "log-level", level, "the least `level` to log: debug, info, warn or error")
	for _, name := range []string{"cluster", "name", "data"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}

// newLogger also makes it the default, which the SQL engine uses.
func newLogger(level slog.Level) *slog.Logger {
	slog.SetDefault(node.NewLogger(os.Stderr, level))
	return slog.Default()
}

func newLabNode() *cobra.Command {
	var owner int
	cmd := &cobra.Command{
		Use:    "node NAME",
		Short:  "Be one node of a lab; up and start run this",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var level slog.Level
			// This is the lab's --log-level, and is unset for the same reason.
			if text := os.Getenv("TIDEWATER_LOG_LEVEL"); text != "" {
				if err := level.UnmarshalText([]byte(text)); err != nil {
					return fmt.Errorf("TIDEWATER_LOG_LEVEL: %w", err)
				}
			}
			l, err := lab.Open(*labDir)
			if err != nil {
				return err
			}
			options, err := l.NodeOptions(args[0], newLogger(level))
			if err != nil {
				return err
			}
			ended := make(chan error, 2)
			go func() { ended <- node.Run(cmd.Context(), options) }()
			go func() { ended <- l.Abandoned(owner) }()
			return <-ended
		},
	}
	// This keeps a lab from outliving a test or a benchmark, which set it. It is off since "lab up" must leave its nodes running.
	// There is nothing to measure, and no journal entry.
	cmd.Flags().IntVar(&owner, "tied-to", 0, "end when this process does")
	return cmd
}
