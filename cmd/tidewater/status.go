package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"tidewater/internal/server/admin"
	"tidewater/internal/server/node"
)

func init() { root.AddCommand(newStatus()) }

// talking gives a command the flags that say how to reach a node, and runs it with a client of that node.
func talking(cmd *cobra.Command, run func(client *admin.Client, args []string) error) *cobra.Command {
	url := cmd.Flags().String("url", "", "the `URL` of any one node")
	connect := loginFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		client, err := connect(*url)
		if err != nil {
			return err
		}
		return run(client, args)
	}
	return cmd
}

// loginFlags adds the flags that go with a command's --url, and returns a function that makes clients by them.
func loginFlags(cmd *cobra.Command) func(url string) (*admin.Client, error) {
	var target admin.Target
	f := cmd.Flags()
	f.StringVar(&target.Authority, "ca", "", "the `file` of the certificate authority to trust")
	passwordFile := f.String("password-file", "", "a `file` with the password of the URL's user, who is by default tidewater")
	cobra.CheckErr(cmd.MarkFlagRequired("url"))
	return func(url string) (*admin.Client, error) {
		if target.URL = url; *passwordFile != "" && target.Password == "" {
			passwords, err := node.ReadPasswords(*passwordFile)
			if err != nil {
				return nil, err
			}
			target.Password = passwords[0] // Of two, it is the old one that all nodes are sure to take.
		}
		return admin.NewClient(target)
	}
}

func newStatus() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say whether the cluster is healthy, and which further failure it would survive",
		Long: `Show the cluster as one node sees it. The node asks no other, so this works on one that is cut off.
The exit code is 0 whenever the node answers; scripts should read "health" in the JSON.`,
		Example: `  tidewater status --url postgres://tidewater@localhost:5432
  tidewater status --url https://10.1.0.1:8432 --ca certs/ca.crt --password-file password --json`,
		Args: cobra.NoArgs,
	}
	// Off, since people read the text; for scripts. It changes only the output, and has no journal entry.
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return talking(cmd, func(client *admin.Client, _ []string) error {
		report, err := client.Status(cmd.Context())
		if err != nil {
			return err
		}
		if *asJSON {
			encoder := json.NewEncoder(cmd.OutOrStdout())
			encoder.SetIndent("", "  ")
			return encoder.Encode(report)
		}
		_, err = fmt.Fprint(cmd.OutOrStdout(), report)
		return err
	})
}
