package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"
)

// Keyring is one node's certificate, and the authorities that it trusts. It looks at their files
// again when it makes a handshake, so they can be replaced while the node runs. Connections that are
// open stay open.
type Keyring struct {
	dir, cluster, node string
	logger             *slog.Logger

	mu      sync.Mutex
	current *credentials
	read    time.Time
	files   []byte // what the files then held, good or bad
}

// rereadAfter keeps a flood of handshakes from becoming a flood of reads.
const rereadAfter = time.Second

type credentials struct {
	own         tls.Certificate
	authorities *x509.CertPool
	trust       Trust
}

// Trust lets nodes compare their authorities.
type Trust struct {
	// Digest is of all that a node trusts, in any order. It is never 0.
	Digest uint32
	Count  int
	// Outdated says that the node's own certificate is of one of them other than the first, which is the newest.
	Outdated bool
}

// Trust returns that of the files as they are now.
func (k *Keyring) Trust() Trust { return k.credentials().trust }

// Open reads a node's files from dir, and checks that other nodes would accept them.
func Open(dir, cluster, node string, logger *slog.Logger) (*Keyring, error) {
	k := &Keyring{dir: dir, cluster: cluster, node: node, logger: logger}
	if err := k.reload(); err != nil {
		return nil, fmt.Errorf("node %s cannot use the certificates in %s: %w; make them with `tidewater certs`", node, dir, err)
	}
	return k, nil
}

func (k *Keyring) reload() error {
	k.read = time.Now()
	trusted, err1 := os.ReadFile(AuthorityPath(k.dir))
	cert, err2 := os.ReadFile(certPath(k.dir, k.node))
	key, err3 := os.ReadFile(keyPath(k.dir, k.node))
	files := slices.Concat(trusted, cert, key)
	if k.current != nil && bytes.Equal(files, k.files) {
		return nil
	}
	k.files = files
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}

	own, err := tls.X509KeyPair(cert, key)
	if err != nil {
		return err
	}
	c := &credentials{own: own, authorities: x509.NewCertPool()}
	authorities := parseAuthorities(trusted)
	for _, a := range authorities {
		c.authorities.AddCert(a)
		c.trust.Digest += crc32.ChecksumIEEE(a.Raw)
	}
	if len(authorities) == 0 {
		return fmt.Errorf("%s holds no certificate", AuthorityPath(k.dir))
	}
	chain, err := x509.ParseCertificates(slices.Concat(own.Certificate...))
	if err != nil {
		return err
	}
	if err := c.verify(chain, k.cluster); err != nil {
		return err
	}
	c.trust.Digest, c.trust.Count = c.trust.Digest|1, len(authorities)
	c.trust.Outdated = slices.ContainsFunc(authorities[1:], func(old *x509.Certificate) bool { return own.Leaf.CheckSignatureFrom(old) == nil })
	k.current = c
	k.logger.Info("loaded certificates", "dir", k.dir, "expires", own.Leaf.NotAfter)
	return nil
}

// credentials returns the newest that were good. A key and its certificate cannot be replaced at one
// instant, and a mistake in them should not take a node down.
func (k *Keyring) credentials() *credentials {
	k.mu.Lock()
	defer k.mu.Unlock()
	if time.Since(k.read) >= rereadAfter {
		if err := k.reload(); err != nil {
			k.logger.Error("keeping the old certificates, since the new ones are bad", "dir", k.dir, "error", err)
		}
	}
	return k.current
}

// Expiry returns when the node's certificate runs out.
func (k *Keyring) Expiry() time.Time { return k.credentials().own.Leaf.NotAfter }

// verify checks that chain belongs to a node of the cluster.
func (c *credentials) verify(chain []*x509.Certificate, cluster string) error {
	if len(chain) == 0 {
		return errors.New("the peer showed no certificate")
	}
	options := x509.VerifyOptions{Roots: c.authorities, Intermediates: x509.NewCertPool()}
	for _, cert := range chain[1:] {
		options.Intermediates.AddCert(cert)
	}
	if _, err := chain[0].Verify(options); err != nil {
		return fmt.Errorf("the certificate of %q is not trusted: %w", chain[0].Subject.CommonName, err)
	}
	want := identity(cluster, "")
	if !slices.ContainsFunc(chain[0].URIs, func(u *url.URL) bool { return u.Scheme == want.Scheme && u.Host == want.Host }) {
		return fmt.Errorf("the certificate of %q is for %v, not for a node of cluster %s", chain[0].Subject.CommonName, chain[0].URIs, cluster)
	}
	return nil
}

// ForClients returns the configuration for serving SQL and HTTP.
func (k *Keyring) ForClients() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &k.credentials().own, nil },
	}
}

// ForPeers returns the configuration for both ends of a connection between nodes. Each end must
// prove that it is a node of this cluster.
func (k *Keyring) ForPeers() *tls.Config {
	config := k.ForClients()
	config.MinVersion = tls.VersionTLS13
	config.SessionTicketsDisabled = true // after the handshake only the dialer writes
	config.ClientAuth = tls.RequireAnyClientCert
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &k.credentials().own, nil
	}
	// The built-in check goes by host name, and by authorities that are fixed for good.
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := k.credentials().verify(state.PeerCertificates, k.cluster); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		return nil
	}
	return config
}
