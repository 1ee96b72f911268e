package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/control"
)

// Finalize raises the cluster's format to the newest that any of its nodes speaks, and returns once it and its catalog have that.
// It is refused unless every member is within reach and speaks it.
func (c *Client) Finalize(ctx context.Context, out io.Writer) (err error) {
	asked := false
	defer func() {
		// No later failure takes back a request that a node has passed on, and the operator must not count on the way back.
		if err != nil && asked {
			err = fmt.Errorf("the request was sent, so the format may have risen or rise in the next seconds; see `tidewater status` at a node that commits: %w", err)
		}
	}()
	for {
		report, err := c.Status(ctx)
		if err != nil {
			return err
		}
		switch to := report.NewestFormat(); {
		case report.Epoch == 0:
			return fmt.Errorf("node %s is not yet a member; give the URL of a node that is", report.Node)
		case to > report.Format:
			err := c.askFor(ctx, to)
			if _, refused := errors.AsType[*Refusal](err); !refused && !c.speaksSQL() {
				asked = true // Only the answer may have been lost.
			}
			if err != nil {
				return err
			}
		default:
			if err := c.askFor(ctx, report.Format); err != nil {
				return err
			}
			if asked {
				fmt.Fprintf(out, "The cluster now has format %d. No release that lacks it can join any more.\n", report.Format)
			} else {
				fmt.Fprintf(out, "The cluster has format %d, and no node within reach speaks a later one. There is nothing to finalize.\n", report.Format)
			}
			return nil
		}
		select {
		case <-time.After(askEvery):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// askFor asks for a format. If the cluster has it already, the answer waits for the catalog.
func (c *Client) askFor(ctx context.Context, to wire.Format) error {
	body, _ := json.Marshal(control.Finalize{To: to}) // A request is plain data.
	return c.Post(ctx, "/upgrade/finalize", body)
}

// ReadFinalize is the node's end of Finalize. It returns the request, or answers why control would not
// grant it and returns nil.
func ReadFinalize(w http.ResponseWriter, r *http.Request, view *cluster.View) *control.Finalize {
	request := new(control.Finalize)
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 4096)).Decode(request); err != nil || request.To == 0 {
		http.Error(w, "this is no request of `tidewater upgrade finalize`", http.StatusBadRequest)
		return nil
	}
	if request.To <= view.Epoch.ActiveFormat() {
		return request // It has been granted.
	}
	var reasons []string
	for _, id := range control.Lacking(view, request.To) {
		if peer := view.Peer(id); peer.Alive {
			reasons = append(reasons, fmt.Sprintf("%s speaks only %v, so restart it with the new release", id, peer.Status.Formats))
		} else {
			reasons = append(reasons, fmt.Sprintf("%s is out of reach, so start it or remove it", id))
		}
	}
	if reasons != nil {
		http.Error(w, fmt.Sprintf("the cluster cannot have format %d yet: %s", request.To, strings.Join(reasons, "; ")), http.StatusConflict)
		return nil
	}
	return request
}
