// Package certs makes and checks the certificates of a cluster.
//
// A folder of certificates holds the authority's ca.crt, and NAME.crt and NAME.key for each node. The
// authority's ca.key is needed only to issue more, and belongs on no node.
package certs

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"time"
)

const (
	authority     = "ca"
	authorityLife = 10 * 365 * 24 * time.Hour
	// backdate keeps a new certificate valid on a machine whose clock is behind.
	backdate = 48 * time.Hour
)

func certPath(dir, name string) string { return filepath.Join(dir, name+".crt") }
func keyPath(dir, name string) string  { return filepath.Join(dir, name+".key") }

// AuthorityPath returns the file by which clients can verify the nodes whose certificates are in dir.
func AuthorityPath(dir string) string { return certPath(dir, authority) }

// identity is what marks a certificate as that of a cluster's node. Nodes go by this and not by
// host names, so one may move, and another cluster's node is refused even under the same authority.
func identity(cluster, node string) *url.URL {
	return &url.URL{Scheme: "tidewater", Host: cluster, Path: "/" + node}
}

// Issue writes a new key and certificate for a node into dir, in place of any that it had. Hosts are
// the names and addresses by which clients know the node. If dir has neither file of an authority, it makes one.
func Issue(dir, cluster, node string, hosts []string, life time.Duration) error {
	if node == authority {
		return fmt.Errorf("a node cannot be called %q, since its files would replace the authority's", node)
	}
	if life <= 0 {
		return fmt.Errorf("a certificate that is valid for %v is of no use", life)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if isMissing(AuthorityPath(dir)) && isMissing(keyPath(dir, authority)) {
		if err := makeAuthority(dir, cluster, nil); err != nil {
			return err
		}
	}
	signer, err := tls.LoadX509KeyPair(AuthorityPath(dir), keyPath(dir, authority))
	if err != nil {
		return fmt.Errorf("cannot issue certificates without the authority's own and its key: %w", err)
	}
	cert := &x509.Certificate{
		Subject:     pkix.Name{CommonName: node},
		NotAfter:    time.Now().Add(life),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		URIs:        []*url.URL{identity(cluster, node)},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			cert.IPAddresses = append(cert.IPAddresses, ip)
		} else {
			cert.DNSNames = append(cert.DNSNames, host)
		}
	}
	return write(dir, node, &signer, cert)
}

func isMissing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// write gives cert a new key, signs it, by that key if signer is nil, and saves both. More follow it in its file.
func write(dir, name string, signer *tls.Certificate, cert *x509.Certificate, more ...*x509.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	cert.NotBefore, cert.BasicConstraintsValid = time.Now().Add(-backdate), true
	parent, parentKey := cert, crypto.PrivateKey(key)
	if signer != nil {
		parent, parentKey = signer.Leaf, signer.PrivateKey
	}
	certDER, err := x509.CreateCertificate(rand.Reader, cert, parent, key.Public(), parentKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := replace(keyPath(dir, name), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600); err != nil {
		return err
	}
	list := [][]byte{certDER}
	for _, other := range more {
		list = append(list, other.Raw)
	}
	return replace(certPath(dir, name), encodeCertificates(list...), 0o644)
}

// replace never lets a running node see half of a file.
func replace(path string, text []byte, mode fs.FileMode) error {
	if err := os.WriteFile(path+".new", text, mode); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
