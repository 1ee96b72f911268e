package main

import (
	"github.com/spf13/cobra"

	"tidewater/internal/server/admin"
)

func init() {
	verify := &cobra.Command{
		Use:   "verify",
		Short: "Compare every copy of every row",
		Long: `Compare every stored copy of every row and index entry as of one timestamp, and then the rows that the adjudicator and
its heirs keep in memory. It exits 1 if copies differ, and names the table, the rows and the nodes. It also exits 1 if some
copy could not be compared, and names its node.

A copy that a clear majority contradicts stops serving those rows, and is rebuilt. Its files are kept as store.damaged.
The cluster does all this by itself too, slowly. See docs/operate/recovery.md.`,
		Example: "  tidewater verify --url http://10.1.0.1:8432",
		Args:    cobra.NoArgs,
	}
	root.AddCommand(talking(verify, func(client *admin.Client, _ []string) error {
		return client.Verify(verify.Context(), verify.OutOrStdout())
	}))
}
