package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/base/certs"
	"tidewater/internal/base/config"
)

func init() { root.AddCommand(newCerts()) }

func newCerts() *cobra.Command {
	var clusterFile, dir string
	var hosts []string
	var days int
	var newAuthority, retireAuthority bool
	cmd := &cobra.Command{
		Use:   "certs [NODE...]",
		Short: "Make or renew the certificates of a cluster's nodes",
		Long: `Make or renew the certificates of the given nodes, or of all in the cluster file.

The first run also makes the cluster's authority. Give each node ca.crt and its own NAME.crt and
NAME.key, give clients ca.crt, and keep ca.key off the nodes. A running node uses new files from
its next connection on.

To replace the authority, install the files after each of three runs: with --new-authority, with
neither flag, and with --retire-authority. docs/operate/security.md has the steps.`,
		Example: `  tidewater certs --cluster cluster.toml --dir certs
  tidewater certs --cluster cluster.toml --dir certs --host db.east.example east-1 east-2`,
		RunE: func(_ *cobra.Command, names []string) error {
			cluster, err := config.Load(clusterFile)
			if err != nil {
				return err
			}
			nodes := cluster.Nodes
			if len(names) > 0 {
				nodes = make([]config.Node, len(names))
				for i, name := range names {
					if nodes[i], err = cluster.Node(name); err != nil {
						return err
					}
				}
			}
			switch {
			case (newAuthority || retireAuthority) && len(names) > 0:
				return errors.New("the authority is the whole cluster's, so name no node")
			case newAuthority:
				return reportAuthorities(certs.AddAuthority(dir, cluster.Name), dir, "both authorities")
			case retireAuthority:
				var all []string
				for _, n := range cluster.Nodes {
					all = append(all, n.Name)
				}
				return reportAuthorities(certs.RetireAuthority(dir, all), dir, "only the new authority")
			}
			for _, n := range nodes {
				all := append(n.Hosts(), hosts...)
				if err := certs.Issue(dir, cluster.Name, n.Name, all, time.Duration(days)*24*time.Hour); err != nil {
					return err
				}
				fmt.Printf("%s: valid for %d days, as %v\n", n.Name, days, all)
			}
			return nil
		},
	}
	f := cmd.Flags()
	f.StringVar(&clusterFile, "cluster", "", "the cluster `file`")
	f.StringVar(&dir, "dir", "certs", "the `folder` of the authority and the certificates")
	f.StringSliceVar(&hosts, "host", nil, "a further `name` by which clients reach these nodes, such as a load balancer's")
	f.IntVar(&days, "days", 365, "how long the certificates are valid")
	// These two are steps, not modes: give each once while the authority is replaced. See journal/changing-secrets.md.
	f.BoolVar(&newAuthority, "new-authority", false, "issue nothing, but make a new authority, and trust it beside the old one")
	f.BoolVar(&retireAuthority, "retire-authority", false, "issue nothing, but stop trusting the old authority")
	cmd.MarkFlagsMutuallyExclusive("new-authority", "retire-authority")
	cobra.CheckErr(cmd.MarkFlagRequired("cluster"))
	return cmd
}

func reportAuthorities(err error, dir, holds string) error {
	if err == nil {
		fmt.Printf("%s now holds %s; give it to every node and client\n", certs.AuthorityPath(dir), holds)
	}
	return err
}
