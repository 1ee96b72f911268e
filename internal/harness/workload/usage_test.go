package workload

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestUsageShowsNoPassword(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	usage := watchServer(ended, server.Client(), strings.Replace(server.URL, "//", "//tidewater:sesame@", 1))
	if shown := fmt.Sprint(usage); strings.Contains(shown, "sesame") || usage.Error == "" || !strings.Contains(usage.URL, server.Listener.Addr().String()) {
		t.Errorf("the usage is %s", shown)
	}
}
