package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/config"
	"tidewater/internal/control"
	"tidewater/internal/server/status"
)

// Control keeps a change only for a while, so a command repeats it this often until it is fulfilled.
const askEvery = 500 * time.Millisecond

// request is a control.MembershipChange as it is posted.
type request struct {
	Change control.ChangeKind
	Node   config.Node
}

// Add makes a node a member, or takes back its draining, and returns once it serves and has its share
// of the rows. Like Drain and Remove it writes a line for each step, and may be repeated.
func (c *Client) Add(ctx context.Context, node config.Node, progress io.Writer) error {
	return c.change(ctx, request{control.Add, node}, progress, func(n *status.Node) (string, bool) {
		switch {
		case n == nil || n.Leaving:
			return "waits for the cluster to take it in", false
		case !n.Up:
			return "is a member, and out of reach; start it if you have not, see its log, or take it out with `tidewater member remove`", false
		case n.BucketsAssigned == 0:
			return "is a member, and gets its share of the rows once it has been well for a few seconds", false
		case n.BucketsOnDisk < n.BucketsAssigned:
			return fmt.Sprintf("has %d of its %d buckets on disk", n.BucketsOnDisk, n.BucketsAssigned), false
		case n.State != status.Serving:
			return fmt.Sprintf("has its rows, and its state is: %s", n.State), false
		}
		return fmt.Sprintf("serves, and stores %d buckets", n.BucketsAssigned), true
	})
}

// Drain moves a member's roles and rows to the other nodes of its site, and returns once they have them.
func (c *Client) Drain(ctx context.Context, name string, progress io.Writer) error {
	return c.change(ctx, request{control.Drain, config.Node{Name: name}}, progress, func(n *status.Node) (string, bool) {
		if n == nil || n.Drained {
			return "is drained: it has no role, and its site has every row without it, and the history of changes", true
		}
		return draining(n), false
	})
}

// Remove drains a member, which may be dead, and then has the cluster forget it.
func (c *Client) Remove(ctx context.Context, name string, progress io.Writer) error {
	return c.change(ctx, request{control.Remove, config.Node{Name: name}}, progress, func(n *status.Node) (string, bool) {
		if n == nil {
			return "has been removed; stop it, and delete its data folder", true
		}
		return draining(n), false
	})
}

func draining(n *status.Node) string {
	if !n.Leaving {
		return "waits for the cluster to begin draining it"
	}
	return "is draining: " + cmp.Or(n.DrainAwaits, "it is about to be removed")
}

// change repeats a request until step, which is given the node's entry or nil, says that it is done.
func (c *Client) change(ctx context.Context, req request, progress io.Writer, step func(*status.Node) (text string, done bool)) error {
	body, _ := json.Marshal(req) // A request is plain data.
	name, said := cluster.NodeID(req.Node.Name), ""
	var report *status.Report
	for {
		latest, err := c.Status(ctx)
		if err != nil {
			return err
		}
		// A node that has lost its disk, or another behind the same address, may never have heard of the member.
		if report == nil || latest.Revision >= report.Revision {
			report = latest
		}
		if said == "" && req.Change != control.Add && report.Member(name) == nil {
			return fmt.Errorf("the cluster has no member %s; `tidewater status` lists them", name)
		}
		text, done := step(report.Member(name))
		// The first request is sent in any case, since it may be one that the node refuses.
		if said == "" || !done {
			if err := c.Post(ctx, "/members", body); err != nil {
				return err
			}
		}
		if text != said {
			said = text
			fmt.Fprintln(progress, name, text)
		}
		if done {
			return nil
		}
		select {
		case <-time.After(askEvery):
		case <-ctx.Done():
			return fmt.Errorf("stopped waiting, but the change may go on; run the command again to finish it: %w", ctx.Err())
		}
	}
}

// ReadChange is the node's end of a change. It returns what to post to control, or answers why control
// would not grant it and returns nil.
func ReadChange(w http.ResponseWriter, r *http.Request, view *cluster.View) *control.MembershipChange {
	var req request
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 4096)).Decode(&req); err != nil || req.Change < control.Add || req.Change > control.Abandon {
		http.Error(w, "this is no request of `tidewater member`", http.StatusBadRequest)
		return nil
	}
	n := req.Node
	change := &control.MembershipChange{
		Kind:   req.Change,
		Member: cluster.Member{ID: cluster.NodeID(n.Name), Site: cluster.Site(n.Site), Peer: n.Peer, SQL: n.SQL, HTTP: n.HTTP},
	}
	if err := check(change, view); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return nil
	}
	return change
}

func check(change *control.MembershipChange, view *cluster.View) error {
	epoch, wanted := view.Epoch, &change.Member
	member := epoch.Member(wanted.ID)
	switch {
	case change.Kind == control.Remove && member == nil:
		return nil
	case epoch.Number == 0:
		return fmt.Errorf("node %s is not yet a member itself; give the URL of a node that is", view.Self().Node)
	case view.Trouble == cluster.CutOff:
		return fmt.Errorf("node %s cannot change the members, since %s; give the URL of another node", view.Self().Node, view.Detail)
	case change.Kind == control.Abandon && view.Peer(wanted.ID).Alive:
		return fmt.Errorf("%s is within reach, so it need not be abandoned", wanted.ID)
	case change.Kind == control.Abandon:
	case change.Kind == control.Add:
		return checkNewcomer(epoch, wanted)
	case member != nil && !member.Leaving && !control.HasStayingMate(view, epoch.Members, member):
		return fmt.Errorf("%s cannot leave: site %s has no other node that is up and staying, to take over its rows; add one first", member.ID, member.Site)
	}
	return nil
}

func checkNewcomer(epoch *cluster.Epoch, wanted *cluster.Member) error {
	if !slices.Contains(epoch.Sites(), wanted.Site) {
		return fmt.Errorf("the cluster has no site %q; its sites are %q", wanted.Site, epoch.Sites())
	}
	for _, m := range epoch.Members {
		if m.ID == wanted.ID && (m.Site != wanted.Site || m.Peer != wanted.Peer) {
			return fmt.Errorf("%s is already a member, in site %s at %s; remove it first, or give the new node another name", m.ID, m.Site, m.Peer)
		}
		if m.ID != wanted.ID && m.Peer == wanted.Peer {
			return fmt.Errorf("%s is the peer address of %s; remove that first, or give the new node another", m.Peer, m.ID)
		}
	}
	return nil
}
