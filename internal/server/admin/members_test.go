package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater/internal/server/status"
)

// Behind a load balancer, the second answer comes from a node whose disk is empty, and whose cluster file lacks the leaver.
func TestNodeIsNotCalledRemovedOnTheWordOfOneThatIsBehind(t *testing.T) {
	leaving := status.Node{Name: "east-3", Leaving: true, DrainAwaits: "the rest of east has 7 of the 256 buckets on disk"}
	reports := []status.Report{{Revision: 5, Nodes: []status.Node{leaving}}, {Revision: 0}, {Revision: 6}}
	var asked atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			_ = json.NewEncoder(w).Encode(reports[asked.Add(1)-1])
		}
	}))
	defer server.Close()
	client, err := NewClient(Target{URL: server.URL})
	if err != nil {
		t.Fatal(err)
	}
	var said strings.Builder
	if err := client.Remove(t.Context(), "east-3", &said); err != nil || int(asked.Load()) != len(reports) {
		t.Errorf("it ended after %d reports, with %v:\n%s", asked.Load(), err, &said)
	}
	if !strings.Contains(said.String(), leaving.DrainAwaits) {
		t.Errorf("it did not say what it waits for:\n%s", &said)
	}
}
