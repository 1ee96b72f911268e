package node

import (
	"log/slog"
	"strings"
	"testing"

	"tidewater/internal/base/config"
)

var onLoopback = config.Node{Name: "a", Peer: "127.0.0.1:7432", SQL: "127.0.0.1:5432", HTTP: "127.0.0.1:8432"}

func TestBind(t *testing.T) {
	for listen, want := range map[string]string{
		"":             "127.0.0.1:7432 127.0.0.1:5432 127.0.0.1:8432",
		"0.0.0.0":      "0.0.0.0:7432 0.0.0.0:5432 0.0.0.0:8432",
		"::":           "[::]:7432 [::]:5432 [::]:8432",
		"[::1]":        "[::1]:7432 [::1]:5432 [::1]:8432",
		"inner:9":      "inner:9 127.0.0.1:5432 127.0.0.1:8432",
		"inner:0":      "refused",
		"inner:70000":  "refused",
		"http://inner": "refused",
		"[]":           "refused",
	} {
		got := "refused"
		if n, err := bind(onLoopback, listen); err == nil {
			got = n.Peer + " " + n.SQL + " " + n.HTTP
		}
		if got != want {
			t.Errorf("--listen %q gave %s, want %s", listen, got, want)
		}
	}
}

// The options have no disk, so a node that got past the check would open no port.
func TestListenCannotOpenANodeByMistake(t *testing.T) {
	err := Run(t.Context(), Options{Cluster: config.Cluster{Nodes: []config.Node{onLoopback}}, Name: "a", Listen: "0.0.0.0", Logger: slog.New(slog.DiscardHandler)})
	if err == nil || !strings.Contains(err.Error(), "beyond loopback") {
		t.Errorf("got %v", err)
	}
}
