package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/storage/verify"
)

// Verification is a node's answer to Verify.
type Verification struct {
	At clock.Timestamp
	verify.Report
	// Names has the table and the row for each of Named.
	Names []string
}

// Verify has every copy of every row compared, and prints what was found. It fails unless all were reached, and agree.
func (c *Client) Verify(ctx context.Context, out io.Writer) error {
	body, err := c.Do(ctx, http.MethodPost, "/verify", nil)
	if err != nil {
		return err
	}
	defer body.Close()
	var v Verification
	if err := json.NewDecoder(body).Decode(&v); err != nil {
		return fmt.Errorf("the node at %s did not finish the comparison, so run it again: %w", c.Host(), err)
	}
	return v.print(out)
}

func (v *Verification) print(out io.Writer) error {
	fmt.Fprintf(out, "Compared %d rows and index entries as of %d, and %d in the memory of the adjudicator and its heirs.\n", v.Rows, v.At, v.InMemory)
	for i, d := range v.Named[:min(len(v.Named), len(v.Names))] {
		fmt.Fprintf(out, "%s: %s\n", v.Names[i], describeDifference(d))
	}
	if more := v.Differing - len(v.Named); more > 0 {
		fmt.Fprintf(out, "%d more rows differ.\n", more)
	}
	if len(v.Unreached) > 0 {
		fmt.Fprintf(out, "Not compared: some or all copies at %s. A node may be out of reach, behind, or being rebuilt.\n", joinNodes(v.Unreached))
	}
	switch {
	case v.Disputed > 0:
		return errors.New(`copies differ, and some have no clear majority; see "Copies that differ" in docs/operate/recovery.md`)
	case v.Differing > 0:
		return errors.New("copies differ, and the odd ones are being rebuilt; run this again when `tidewater status` says healthy")
	case len(v.Unreached) > 0:
		return errors.New("not every copy could be compared; run this again when `tidewater status` says healthy")
	}
	fmt.Fprintln(out, "All copies agree.")
	return nil
}

func describeDifference(d verify.Difference) string {
	var parts []string
	value := "one value"
	for _, g := range d.Groups {
		if g.Sum == verify.Absent {
			parts = append(parts, "no row at "+joinNodes(g.Nodes))
		} else {
			parts, value = append(parts, value+" at "+joinNodes(g.Nodes)), "another"
		}
	}
	odd := d.Odd()
	if d.Memory != "" {
		parts, odd = append(parts, "something else in the memory of "+string(d.Memory)), append(odd, "the memory of "+d.Memory)
	}
	if !d.Settled {
		return strings.Join(parts, "; ") + ". There is no clear majority, so nothing is rebuilt."
	}
	return strings.Join(parts, "; ") + ". Being rebuilt: " + joinNodes(odd) + "."
}

func joinNodes(nodes []cluster.NodeID) string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = string(node)
	}
	return strings.Join(names, ", ")
}
