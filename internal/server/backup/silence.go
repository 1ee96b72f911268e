package backup

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"tidewater/internal/server/admin"
)

// silenceLimit is how long a backup may bring nothing before its node is asked whether it lives, and how
// long the node then has to answer. Silence alone proves nothing: at a low rate, batches are minutes apart.
const silenceLimit = 10 * time.Second

// arrivals counts the bytes that are written to it.
type arrivals struct{ atomic.Int64 }

func (a *arrivals) Write(p []byte) (int, error) {
	a.Add(int64(len(p)))
	return len(p), nil
}

// watch returns an error once the node has fallen silent, or ctx has ended. The connection to a node
// that is paused or cut off does not break by itself.
func (a *arrivals) watch(ctx context.Context, client *admin.Client, limit time.Duration) error {
	for {
		before := a.Load()
		select {
		case <-time.After(limit):
		case <-ctx.Done():
			return ctx.Err()
		}
		if a.Load() == before && !answers(ctx, client, "/healthz", limit) && a.Load() == before {
			return fmt.Errorf("the node has sent nothing for over %v, and does not answer; try again, at another node", limit)
		}
	}
}

func answers(ctx context.Context, client *admin.Client, page string, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	answer, err := client.Do(ctx, http.MethodGet, page, nil)
	if err == nil {
		answer.Close()
	}
	return err == nil
}
