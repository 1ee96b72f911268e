package admin

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// Finalize raises the cluster's version to the highest that all members speak, and says what came of it.
func (c *Client) Finalize(ctx context.Context, progress io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, 2*finalizeWithin)
	defer cancel()
	answer, err := c.Do(ctx, http.MethodPost, "/finalize", nil)
	if err != nil {
		return err
	}
	defer answer.Close()
	_, err = io.Copy(progress, answer)
	return err
}

// ServeFinalize is the node's end of Finalize. The node asks the council only while the request lasts, so one that
// has failed cannot take effect much later.
func ServeFinalize(w http.ResponseWriter, r *http.Request, board *cluster.Blackboard) {
	view := board.View.Load()
	target, err := finalVersion(view)
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	if target <= view.Epoch.Version {
		fmt.Fprintf(w, "The cluster has version %d already, and no node speaks a higher one.\n", view.Epoch.Version)
		return
	}
	board.Finalizing.Add(1)
	defer board.Finalizing.Add(-1)
	ctx, cancel := context.WithTimeout(r.Context(), finalizeWithin)
	defer cancel()
	for board.View.Load().Epoch.Version < target {
		select {
		case <-time.After(finalizePoll):
		case <-ctx.Done():
			http.Error(w, "the council has not raised the version in time; see `tidewater status`, and try again", http.StatusServiceUnavailable)
			return
		}
	}
	fmt.Fprintf(w, "The cluster has version %d. No node can go back to a release that lacks it.\n", target)
}

// finalVersion returns the version that the council would agree to, or why the operator cannot have meant that.
func finalVersion(view *cluster.View) (wire.Version, error) {
	if view.Epoch.Number == 0 {
		return 0, fmt.Errorf("node %s is not yet a member itself; give the URL of a node that is", view.Self().Node)
	}
	common, limit := view.CommonVersion()
	if !limit.Alive {
		return 0, fmt.Errorf("%s is out of reach, and may run an older release; start it, or remove it, and try again", limit.Node)
	}
	for _, peer := range view.Peers {
		if common <= view.Epoch.Version && peer.Status.Program.Speaks.Newest > common {
			return 0, fmt.Errorf("%s still runs a release that speaks only %v; upgrade every node first", limit.Node, limit.Status.Program.Speaks)
		}
	}
	return common, nil
}
