package node

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"syscall"
	"time"

	"tidewater/internal/transport/listen"
)

const (
	// ownFiles are kept for the store, the logs, and the connections between nodes.
	ownFiles = 1024
	// They allow for includedPeers, each of which takes filesPerPeer.
	includedPeers, filesPerPeer = 15, 8
	// maxOperators bounds the HTTP requests that may last: backups, restores and profiles.
	maxOperators = 64
)

// fileBudget divides the files that the process may have open, so that no port can take the store's or another's.
type fileBudget struct {
	// strangers is for each of the three ports: the connections that have not proved who they are.
	strangers int
	// sessions are SQL clients that have logged in.
	sessions int
}

func budgetFiles(peers int) fileBudget {
	limit := syscall.Rlimit{Cur: 1 << 16}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // the guess above will do
	files := int(min(limit.Cur, 1<<17))
	strangers := min(max(files/16, 16), 512)
	own := ownFiles + filesPerPeer*max(peers-includedPeers, 0)
	return fileBudget{strangers, max(files-own-maxOperators-3*strangers, files/8)}
}

type connKey struct{}

func connOf(r *http.Request) net.Conn {
	conn, _ := r.Context().Value(connKey{}).(net.Conn)
	return conn
}

// serveHTTP starts the node's web server. Its pages are quick, so every connection counts as a stranger's,
// but for the time of an operator's request.
func (n *node) serveHTTP() (*http.Server, error) {
	listener, err := n.listen("HTTP", n.self.HTTP)
	if err != nil {
		return nil, err
	}
	listener = listen.Guarded(listener, n.files.strangers)
	if n.tls.clients != nil {
		listener = tls.NewListener(listener, n.tls.clients)
	}
	pages := n.handler()
	web := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			listen.Spoke(connOf(r))
			pages.ServeHTTP(w, r)
		}),
		ConnContext:       func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 32 << 10,
		ErrorLog: slog.NewLogLogger(n.Logger.Handler(), slog.LevelDebug), // or a stranger could fill the log
	}
	go web.Serve(listener)
	return web, nil
}

// lasting is for pages whose connection must not be dropped to make room.
func (n *node) lasting(page http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		defer n.operators.Add(-1)
		if n.operators.Add(1) > maxOperators {
			http.Error(w, "too many backups, restores and profiles are under way at this node", http.StatusServiceUnavailable)
			return
		}
		defer listen.Trust(connOf(r))()
		page(w, r)
	}
}
