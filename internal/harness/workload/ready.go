package workload

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

const (
	readyInterval = 100 * time.Millisecond
	readyTimeout  = 200 * time.Millisecond
	// readyAgain is how long a node must have been ready to be used again, so that one that falters is left alone.
	readyAgain = time.Second
	// Idle clients take requests in turn. If a node's all came back at once they would stay side by side in that line,
	// and it would get its whole site's traffic in bursts.
	rejoinWithin = time.Second
)

// watchReady keeps requests from a node for as long as its readiness check fails. Its connections stay open, and
// the requests that it has stay there, since it may well answer them.
func (r *roster) watchReady(n *node, client *http.Client, url string) {
	var failed time.Time
	for sleep(r.ctx, readyInterval) {
		if !answersOK(r.ctx, client, url) {
			failed = time.Now()
		}
		if unready := time.Since(failed) < readyAgain; n.unready.Swap(unready) != unready {
			r.wake()
		}
	}
}

func answersOK(ctx context.Context, client *http.Client, url string) bool {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK
}

func (n *node) usable() bool { return !n.lost.Load() && !n.unready.Load() }

// avoids reports whether a node is not ready, while its site has one that is.
func (r *roster) avoids(n *node) bool {
	return n.unready.Load() && slices.ContainsFunc(r.bySite[n.site], (*node).usable)
}

// awaitUse returns when a connection is closed, its node is no longer avoided, or the run is over.
func (r *roster) awaitUse(c *conn) {
	r.rest(func() bool { return r.avoids(c.node) && !c.closed.Load() })
}

// awaitBack returns when a node is not lost, or the run is over.
func (r *roster) awaitBack(n *node) { r.rest(n.lost.Load) }

// rest keeps a client idle for as long as a condition holds, and then for a part of rejoinWithin.
func (r *roster) rest(while func() bool) {
	if !while() {
		return
	}
	r.back.L.Lock()
	for while() && r.ctx.Err() == nil {
		r.back.Wait()
	}
	r.back.L.Unlock()
	sleep(r.ctx, rand.N(rejoinWithin))
}

// noneReady reports whether every node of a site fails its readiness check.
func (r *roster) noneReady(site int) bool {
	nodes := r.bySite[site]
	return len(nodes) > 0 && !slices.ContainsFunc(nodes, func(n *node) bool { return !n.unready.Load() })
}
