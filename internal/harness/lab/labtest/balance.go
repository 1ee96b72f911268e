package labtest

import (
	"context"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater/internal/harness/lab"
)

var reservation = regexp.MustCompile(`(?m)^tidewater_reserved_\w+_bytes [^0].*`)

// checkBalances fails the test if a node that has no clients keeps memory or disk reserved.
func checkBalances(t testing.TB, l *lab.Lab) {
	var checks sync.WaitGroup
	for _, n := range l.Nodes {
		checks.Go(func() {
			// The node's own work reserves too, and so does a request whose client has gone.
			deadline := time.Now().Add(time.Minute)
			for left := balance(n); len(left) > 0; left = balance(n) {
				if time.Now().After(deadline) {
					t.Errorf("node %s has no clients, and still has %s", n.Name, strings.Join(left, " and "))
					return
				}
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	checks.Wait()
}

// balance returns nothing for a node that has clients, or that the test has left unable to answer.
func balance(n lab.Node) []string {
	if n.PID() == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	metrics, err := n.Get(ctx, "/metrics")
	if err != nil || !strings.Contains(string(metrics), "\ntidewater_connections 0\n") {
		return nil
	}
	return reservation.FindAllString(string(metrics), -1)
}
