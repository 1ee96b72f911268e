package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"

	"tidewater/internal/base/certs"
	"tidewater/internal/base/config"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/server/pgwire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/transport/listen"
)

// Security says how a node keeps strangers out. With neither Certs nor PasswordFile, it lets everyone in.
type Security struct {
	// Certs is a folder made by package certs. With it, every port speaks only TLS.
	//
	// That keeps strangers from reading traffic, or from joining as a node. It is off because the operator must first make the
	// certificates. Turn it on for any node that listens beyond loopback. With PasswordFile, a commit took 258 and 239 µs in place of
	// 229 and 227 (fac0a9d, journal/runs/lab.md), and later 183 to 191 (c72bb15, journal/wake-ups.md). The switch has no journal entry
	// of its own; see docs/operate/deploying.md.
	Certs string
	// PasswordFile has the superuser's password, and is read again every second. With it, every client must log in.
	//
	// Without it anybody can be the superuser, so roles protect nothing. It is off because no default could be a secret. Set it
	// whenever Certs is set. Its cost was not measured apart from theirs, and it has no journal entry; see docs/use/roles.md.
	PasswordFile string
	// Insecure lets a node that lacks either listen beyond loopback.
	//
	// That saves making certificates and a password, and the CPU that is given at Certs. It is off so that no node is left open by
	// mistake. Turn it on only for a trial on a network where everyone is trusted, as in journal/runs/machines.md. It has no journal
	// entry.
	Insecure bool
}

// tlsConfigs are nil if the node has no certificates.
type tlsConfigs struct {
	peers, clients *tls.Config
	keyring        *certs.Keyring
}

// secure loads the node's certificates, and refuses to leave it open to a network by mistake.
func (o Options) secure(self config.Node) (tlsConfigs, error) {
	s := o.Security
	if (s.Certs == "" || s.PasswordFile == "") && !s.Insecure {
		for _, address := range []string{self.SQL, self.Peer, self.HTTP} {
			if resolved, err := net.ResolveTCPAddr("tcp", address); err != nil || !resolved.IP.IsLoopback() {
				return tlsConfigs{}, errors.Join(err, fmt.Errorf(
					"node %s will not listen on %s, which is beyond loopback, without TLS and a password; "+
						"give --certs (see `tidewater certs`) and --password-file, or --insecure if you trust all who can reach it",
					self.Name, address))
			}
		}
	}
	if s.Certs == "" {
		return tlsConfigs{}, nil
	}
	keyring, err := certs.Open(s.Certs, o.Cluster.Name, self.Name, o.Logger)
	if err != nil {
		return tlsConfigs{}, err
	}
	return tlsConfigs{peers: listen.Paced(keyring.ForPeers()), clients: listen.Paced(keyring.ForClients()), keyring: keyring}, nil
}

// guard asks for a password, if the node has one, on all pages but the health checks.
func (n *node) guard(pages http.Handler) http.Handler {
	if n.Security.PasswordFile == "" {
		return pages
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var err error
		if r.URL.Path != "/healthz" && r.URL.Path != "/readyz" {
			err = n.authorize(r)
		}
		if err == nil {
			pages.ServeHTTP(w, r)
			return
		}
		status := http.StatusServiceUnavailable
		if refusal, ok := errors.AsType[*pgerr.Error](err); ok && refusal.Code == insufficientPrivilege {
			n.auditRefusal(r, refusal.Code)
			status = http.StatusForbidden
		} else if ok && strings.HasPrefix(string(refusal.Code), "28") {
			n.auditRefusal(r, refusal.Code)
			status = http.StatusUnauthorized
			w.Header().Set("WWW-Authenticate", `Basic realm="Tidewater", charset="UTF-8"`)
		}
		http.Error(w, err.Error(), status)
	})
}

// authorize needs neither the cluster nor the disk for the superuser, who wants the pages most when
// those are in trouble.
func (n *node) authorize(r *http.Request) error {
	user, password, ok := r.BasicAuth()
	if !ok {
		return pgerr.New("28000", "log in as a user who may execute tidewater.status()")
	}
	if user == catalog.Founder && n.passwords.Load().accept(password) {
		return nil
	}
	p := n.current.Load()
	if p == nil {
		return errors.New("this node is reading its disk, and knows only the user tidewater until it has")
	}
	access := pgwire.ForPages
	switch r.URL.Path {
	case "/metrics", "/status", "/traffic":
		access = pgwire.ForFigures
	}
	return p.clients.Authorize(r.Context(), user, password, access)
}
