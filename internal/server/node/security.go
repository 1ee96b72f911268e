package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"

	"tidewater/internal/base/certs"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/config"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
)

// Security says how a node authenticates clients and peers. With neither Certs nor PasswordFile, it lets everyone in.
type Security struct {
	// Certs is a folder made by package certs. With it, every port speaks only TLS.
	Certs string
	// PasswordFile has the superuser's password, and may change while the node runs. With it, every client must log in.
	PasswordFile string
	// Insecure lets a node that lacks either listen beyond loopback.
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
	return tlsConfigs{peers: keyring.ForPeers(), clients: keyring.ForClients(), keyring: keyring}, nil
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
		if refusal, ok := errors.AsType[*pgerr.Error](err); ok && refusal.Code == "42501" {
			status = http.StatusForbidden
		} else if ok && strings.HasPrefix(string(refusal.Code), "28") {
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
	return p.clients.Authorize(r.Context(), user, password)
}

func (n *node) secrets() cluster.Secrets {
	own := n.passwords.Load()
	secrets := cluster.Secrets{Passwords: own.digest, PasswordCount: len(own.list)}
	if keyring := n.tls.keyring; keyring != nil {
		trust := keyring.Trust()
		secrets.Authorities, secrets.AuthorityCount, secrets.OldCertificate = trust.Digest, trust.Count, trust.Outdated
	}
	return secrets
}
