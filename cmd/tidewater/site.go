package main

import (
	"errors"

	"github.com/spf13/cobra"

	"tidewater/internal/base/cluster"
	"tidewater/internal/server/admin"
)

func init() {
	site := &cobra.Command{
		Use:     "site",
		Short:   "Prepare a site for planned work, or say where the adjudicators should be",
		Long:    "Prepare a site for planned work, or say where the adjudicators should be. Each command returns once it has taken effect,\nis safe to repeat, and outlasts restarts.",
		Example: "  tidewater site drain central --url http://10.1.0.1:8432",
		Args:    cobra.NoArgs, // so that a misspelt command fails
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	site.AddCommand(
		newSiteChange(admin.Drain, "Move the adjudicators and the clients away from a site, so that it may be stopped",
			`Its nodes fail /readyz. While they run they still answer clients, vote and keep their rows, so nothing is less safe.
It is refused while another site is drained, or if the other two could not commit by themselves.`),
		newSiteChange(admin.Undrain, "Take a drained site back into service",
			"Each of its nodes passes /readyz again once it has caught up."),
		newSiteChange(admin.Prefer, "Keep the adjudicators at a site",
			"They leave it only while it is drained, lost or unwell. Commits from other sites may take longer than they need to."))
	root.AddCommand(site)
}

func newSiteChange(verb admin.SiteVerb, short, more string) *cobra.Command {
	var none bool
	cmd := &cobra.Command{
		Use: string(verb) + " SITE", Short: short, Long: short + ".\n" + more,
		Example: "  tidewater site " + string(verb) + " central --url http://10.1.0.1:8432",
		Args: func(_ *cobra.Command, args []string) error {
			if none && len(args) > 0 {
				return errors.New("give a site or --none, but not both")
			} else if !none && (len(args) != 1 || args[0] == "") {
				return errors.New("give the name of one site; `tidewater status` lists them")
			}
			return nil
		},
	}
	if verb == admin.Prefer {
		// This is the command's way back, not a mode: it restores the default. See journal/site-plan.md.
		cmd.Flags().BoolVar(&none, "none", false, "prefer no site, so that the adjudicators go where commits are fastest")
	}
	return talking(cmd, func(client *admin.Client, args []string) error {
		request := admin.SiteRequest{Verb: verb}
		if !none {
			request.Site = cluster.Site(args[0])
		}
		return client.ChangeSite(cmd.Context(), request, cmd.OutOrStdout())
	})
}
