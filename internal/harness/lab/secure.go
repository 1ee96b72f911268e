package lab

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/url"
	"os"
	"time"

	"tidewater/internal/base/certs"
	"tidewater/internal/base/config"
	"tidewater/internal/server/admin"
)

const (
	user     = "tidewater"
	certsDir = "certs"
)

// secure gives the lab certificates and a password.
func (l *Lab) secure(cluster config.Cluster) error {
	l.Password, l.Authority = rand.Text(), certs.AuthorityPath(l.path(certsDir))
	for _, n := range cluster.Nodes {
		if err := certs.Issue(l.path(certsDir), cluster.Name, n.Name, append(n.Hosts(), "localhost"), 365*24*time.Hour); err != nil {
			return err
		}
	}
	return nil
}

// urls returns how clients reach a node.
func (l *Lab) urls(n config.Node) (sql, http string) {
	u := url.URL{Scheme: "postgres", User: url.User(user), Host: n.SQL, Path: "/tidewater", RawQuery: "sslmode=disable"}
	if l.Password == "" {
		return u.String(), "http://" + n.HTTP
	}
	u.User = url.UserPassword(user, l.Password)
	u.RawQuery = "sslmode=verify-full&sslrootcert=" + (&url.URL{Path: l.Authority}).EscapedPath()
	return u.String(), "https://" + n.HTTP
}

// HTTPClient returns a client that the lab's nodes let in, and that trusts them.
func (l *Lab) HTTPClient() *http.Client { return l.Nodes[0].client }

// Admin returns an operator's client of one of the lab's nodes.
func (l *Lab) Admin(n Node) (*admin.Client, error) {
	return admin.NewClient(admin.Target{URL: n.HTTP, Authority: l.Authority, Password: l.Password})
}

// newHTTPClient keeps no connection open, and goes through no proxy that the environment may name.
func (l *Lab) newHTTPClient() (*http.Client, error) {
	transport := &http.Transport{DisableKeepAlives: true}
	if l.Password == "" {
		return &http.Client{Transport: transport}, nil
	}
	authority, err := os.ReadFile(l.Authority)
	if err != nil {
		return nil, err
	}
	transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(authority)
	return &http.Client{Transport: loggedIn{transport, l.Password}}, nil
}

type loggedIn struct {
	next     http.RoundTripper
	password string
}

func (t loggedIn) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.SetBasicAuth(user, t.password)
	return t.next.RoundTrip(request)
}
