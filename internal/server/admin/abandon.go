package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/config"
	"tidewater/internal/base/keys"
	"tidewater/internal/control"
	"tidewater/internal/server/status"
)

const abandonWarning = `The cluster waits for %s, because %s.

By going on you vouch that every disk that is left is the one that its node last wrote.
  - If that is so, nothing is lost: the nodes within reach have every row and every acknowledged commit.
    Only tidewater.changes may reach less far back.
  - If one was emptied, or put back from a copy, the commits since then that only it and the abandoned
    nodes had are lost for good, although they were acknowledged. Their names can commit again.
    Consider restoring a backup instead.
%s will be refused until their data folders have been emptied. Keep them stopped until this command has ended.
`

const quorumWarning = `The cluster waits for %s, which were enough to commit by themselves, or with a node whose log is damaged.

The last commits that they acknowledged may be on no other node. By going on you give those up for good, and
their names can commit again. If one of these disks can be had, start its node instead.
%s will be refused until their data folders have been emptied. Keep them stopped until this command has ended.
`

// replaceASite is the way on for less than half of a council. The nodes that it replaces have surely ended, and the rest
// are then too few to decide anything by themselves.
const replaceASite = `if two sites are lost for good, start the nodes of one on empty data folders, and then abandon the other; ` +
	`read "Two lost sites" in docs/operate/recovery.md first`

// Abandon has a cluster that waits go on without some sites or nodes, and returns once it commits. It first
// says what could be lost, and stops there unless sure.
func (c *Client) Abandon(ctx context.Context, targets []string, sure bool, out io.Writer) error {
	report, err := c.Status(ctx)
	if err != nil {
		return err
	}
	nodes, err := chooseAbandoned(report, targets)
	if err != nil {
		return err
	}
	wait := report.Awaits
	if wait.Quorum {
		fmt.Fprintf(out, quorumWarning, wait.What, join(nodes))
	} else {
		fmt.Fprintf(out, abandonWarning, wait.What, wait.Cause(), join(nodes))
	}
	if !sure {
		return errors.New("nothing was changed; add --accept-loss to go on")
	}
	for {
		if err := c.askToAbandon(ctx, report, nodes); err != nil {
			return err
		}
		select {
		case <-time.After(askEvery):
		case <-ctx.Done():
			return fmt.Errorf("stopped waiting; the nodes' logs say what holds them up: %w", ctx.Err())
		}
		if report, err = c.Status(ctx); err != nil {
			return err
		}
		if report.Awaits != nil && report.Awaits.Quorum && !wait.Quorum {
			return errors.New("the cluster has taken up an earlier decision, under which those nodes were enough to commit; " +
				"run the command again to see what could be lost")
		}
		if slices.ContainsFunc(nodes, func(id cluster.NodeID) bool { return report.Member(id) == nil }) {
			return fmt.Errorf("%s does not know all of %s as members; give the URL of another node", report.Node, join(nodes))
		}
		marked := !slices.ContainsFunc(nodes, func(id cluster.NodeID) bool { return report.Member(id).State != status.Abandoned })
		if marked && report.Health != status.Unavailable {
			fmt.Fprintf(out, "\nThe cluster commits without %s.\n", join(nodes))
			return nil
		}
	}
}

func (c *Client) askToAbandon(ctx context.Context, report *status.Report, nodes []cluster.NodeID) error {
	for _, id := range nodes {
		if report.Member(id).State == status.Abandoned {
			continue
		}
		body, _ := json.Marshal(request{control.Abandon, config.Node{Name: string(id)}}) // A request is plain data.
		if err := c.Post(ctx, "/members", body); err != nil {
			return err
		}
	}
	return nil
}

// chooseAbandoned returns the nodes that the targets name. They must be just those that are out of reach: one
// that stayed away unmarked could come back with a history that the rest have left.
func chooseAbandoned(report *status.Report, targets []string) (nodes []cluster.NodeID, err error) {
	self := report.Member(report.Node)
	switch wait := report.Awaits; {
	case self != nil && self.State == status.CutOff:
		return nil, fmt.Errorf("%s reaches no other site, and one site cannot commit; %s", report.Node, replaceASite)
	case wait == nil:
		return nil, errors.New("the cluster waits for no node, so there is nothing to abandon; `tidewater member remove` takes out a dead one")
	case wait.Stranded > 0:
		return nil, fmt.Errorf("the cluster cannot go on without %s: no disk within reach has the present rows of %d of the %d buckets; "+
			"bring some nodes back, or restore a backup into a new cluster", wait.What, wait.Stranded, keys.Buckets)
	case !wait.Abandonable:
		return nil, fmt.Errorf("too few nodes are left to go on without %s; bring some back, or %s", wait.What, replaceASite)
	}
	names := func(n *status.Node, target string) bool { return target == string(n.Name) || target == string(n.Site) }
	for _, target := range targets {
		if !slices.ContainsFunc(report.Nodes, func(n status.Node) bool { return names(&n, target) }) {
			return nil, fmt.Errorf("the cluster has no site or node %q; `tidewater status` lists them", target)
		}
	}
	for i := range report.Nodes {
		n := &report.Nodes[i]
		switch named := slices.ContainsFunc(targets, func(target string) bool { return names(n, target) }); {
		case named && n.Up:
			return nil, fmt.Errorf("%s is within reach, so it need not be abandoned", n.Name)
		case named:
			nodes = append(nodes, n.Name)
		case !n.Up && n.State != status.Abandoned:
			return nil, fmt.Errorf("%s is out of reach too; start it, or name it as well", n.Name)
		}
	}
	return nodes, nil
}

func join(nodes []cluster.NodeID) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(nodes), "[]"), " ", ", ")
}
