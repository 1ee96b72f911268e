package certs

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

var quiet = slog.New(slog.DiscardHandler)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func keyring(t *testing.T, dir, cluster, node string) *Keyring {
	check(t, Issue(dir, cluster, node, []string{"127.0.0.1", "db.example"}, time.Hour))
	k, err := Open(dir, cluster, node, quiet)
	check(t, err)
	return k
}

// handshake returns the acceptor's certificate, and what each end made of the other.
func handshake(t *testing.T, dialer, acceptor *tls.Config) (cert *x509.Certificate, dialErr, acceptErr error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	accepted := make(chan error, 1)
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			accepted <- err
			return
		}
		defer conn.Close()
		accepted <- tls.Server(conn, acceptor).Handshake()
		io.Copy(io.Discard, conn)
	}()
	conn, dialErr := tls.Dial("tcp", listener.Addr().String(), dialer)
	if dialErr == nil {
		defer conn.Close()
		cert = conn.ConnectionState().PeerCertificates[0]
	}
	return cert, dialErr, <-accepted
}

func TestOnlyNodesOfTheClusterGetIn(t *testing.T) {
	dir := t.TempDir()
	ours := keyring(t, dir, "fares", "a").ForPeers()
	if _, dialErr, acceptErr := handshake(t, keyring(t, dir, "fares", "b").ForPeers(), ours); dialErr != nil || acceptErr != nil {
		t.Fatalf("two nodes of one cluster: %v, %v", dialErr, acceptErr)
	}
	for who, stranger := range map[string]*tls.Config{
		"another cluster":   keyring(t, dir, "other", "c").ForPeers(),
		"another authority": keyring(t, t.TempDir(), "fares", "b").ForPeers(),
		"no certificate":    {InsecureSkipVerify: true},
	} {
		stranger.VerifyConnection = nil // so that the refusal is ours
		if _, _, err := handshake(t, stranger, ours); err == nil {
			t.Errorf("accepted a dialer with %s", who)
		}
		if _, err, _ := handshake(t, ours, stranger); err == nil {
			t.Errorf("accepted an acceptor with %s", who)
		}
	}
}

func TestClientsSeeANewCertificateAndNeverABadOne(t *testing.T) {
	dir := t.TempDir()
	k := keyring(t, dir, "fares", "a")
	served := k.ForClients()
	trusted, err := os.ReadFile(AuthorityPath(dir))
	check(t, err)
	client := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "db.example"}
	client.RootCAs.AppendCertsFromPEM(trusted)
	shown := func() *x509.Certificate {
		k.read = time.Time{}
		cert, err, _ := handshake(t, client, served)
		check(t, err)
		return cert
	}

	first := shown()
	check(t, os.WriteFile(keyPath(dir, "a"), []byte("half a key"), 0o600))
	if !shown().Equal(first) {
		t.Fatal("a bad key changed the certificate")
	}
	check(t, Issue(dir, "fares", "a", []string{"db.example"}, time.Hour))
	if shown().Equal(first) {
		t.Fatal("the old certificate is still in use")
	}
}

func TestOpenRefusesAnotherClustersCertificate(t *testing.T) {
	dir := t.TempDir()
	keyring(t, dir, "other", "a")
	if _, err := Open(dir, "fares", "a", quiet); err == nil || !strings.Contains(err.Error(), "not for a node of cluster fares") {
		t.Fatalf("got %v", err)
	}
}

func TestAuthoritysKeyIsNeverReplaced(t *testing.T) {
	dir := t.TempDir()
	check(t, Issue(dir, "fares", "a", nil, time.Hour))
	before, err := os.ReadFile(keyPath(dir, authority))
	check(t, err)
	check(t, os.Remove(AuthorityPath(dir)))
	if Issue(dir, "fares", "a", nil, time.Hour) == nil {
		t.Error("a certificate was issued without the authority's")
	}
	if after, _ := os.ReadFile(keyPath(dir, authority)); string(after) != string(before) {
		t.Error("the authority's key has been replaced")
	}
}

func TestAuthorityIsReplacedOnlyInOrder(t *testing.T) {
	dir := t.TempDir()
	expect := func(count int, outdated bool) {
		t.Helper()
		k, err := Open(dir, "fares", "a", quiet)
		if check(t, err); k.Trust().Count != count || k.Trust().Outdated != outdated {
			t.Errorf("got %+v", k.Trust())
		}
	}
	check(t, Issue(dir, "fares", "a", nil, time.Hour))
	check(t, AddAuthority(dir, "fares"))
	if kept, _ := filepath.Glob(keyPath(dir, authority) + ".*"); len(kept) != 1 {
		t.Errorf("the old key is in %q", kept)
	}
	if AddAuthority(dir, "fares") == nil || RetireAuthority(dir, []string{"a"}) == nil {
		t.Error("a step was taken twice, or too early")
	}
	expect(2, true)
	check(t, Issue(dir, "fares", "a", nil, time.Hour))
	expect(2, false)
	check(t, RetireAuthority(dir, []string{"a"}))
	expect(1, false)
}
