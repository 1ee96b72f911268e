package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// An authority is replaced in three steps, each of which must have reached all nodes and clients before the next:
// all trust both, the nodes get certificates of the new one, and all stop trusting the old one. Meanwhile
// ca.crt holds both. The first is the one that issues, and whose key is ca.key.

// makeAuthority writes a new authority, followed by the others that are still trusted.
func makeAuthority(dir, cluster string, others []*x509.Certificate) error {
	// Some clients choose among authorities by their names alone, so no two may share one.
	name := pkix.Name{CommonName: "Tidewater cluster " + cluster, SerialNumber: fmt.Sprint(time.Now().UnixNano())}
	return write(dir, authority, nil, &x509.Certificate{
		Subject: name, NotAfter: time.Now().Add(authorityLife), KeyUsage: x509.KeyUsageCertSign, IsCA: true, MaxPathLenZero: true,
	}, others...)
}

func parseAuthorities(text []byte) (list []*x509.Certificate) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			list = append(list, cert)
		}
	}
	return list
}

func readAuthorities(dir string) ([]*x509.Certificate, error) {
	text, err := os.ReadFile(AuthorityPath(dir))
	if list := parseAuthorities(text); len(list) > 0 {
		return list, nil
	}
	return nil, errors.Join(fmt.Errorf("%s holds no authority", AuthorityPath(dir)), err)
}

// AddAuthority makes a new authority, which issues from now on. The old one's certificates are trusted
// until RetireAuthority. Its key is not needed, and is kept under another name.
func AddAuthority(dir, cluster string) error {
	old, err := readAuthorities(dir)
	if err != nil {
		return err
	}
	if _, err := tls.LoadX509KeyPair(AuthorityPath(dir), keyPath(dir, authority)); err == nil && len(old) > 1 {
		return fmt.Errorf("%s already has a new authority; issue the nodes' certificates, and then retire the old one", dir)
	}
	if key := keyPath(dir, authority); !isMissing(key) {
		if err := os.Rename(key, fmt.Sprint(key, ".before-", time.Now().UnixNano())); err != nil {
			return err
		}
	}
	return makeAuthority(dir, cluster, old)
}

// RetireAuthority leaves only the newest authority trusted, unless one of the nodes has no certificate of that.
func RetireAuthority(dir string, nodes []string) error {
	trusted, err := readAuthorities(dir)
	if err != nil {
		return err
	}
	behind := slices.DeleteFunc(slices.Clone(nodes), func(node string) bool {
		own, err := tls.LoadX509KeyPair(certPath(dir, node), keyPath(dir, node))
		return err == nil && own.Leaf.CheckSignatureFrom(trusted[0]) == nil
	})
	if len(behind) > 0 {
		return fmt.Errorf("the new authority has issued no certificate in %s for %s; run `tidewater certs`, and install them first", dir, strings.Join(behind, ", "))
	}
	return replace(AuthorityPath(dir), encodeCertificates(trusted[0].Raw), 0o644)
}

func encodeCertificates(list ...[]byte) []byte {
	var text bytes.Buffer
	for _, der := range list {
		text.Write(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
	}
	return text.Bytes()
}
