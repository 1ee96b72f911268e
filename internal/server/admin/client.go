// Package admin is how an operator's commands talk to a node: the client, and both ends of a change
// of members.
package admin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"tidewater/internal/server/status"
	"tidewater/internal/sql/catalog"
)

// patience is more than a node takes to answer anything that needs no other node.
const patience = 10 * time.Second

// Target says how to reach a node.
type Target struct {
	// URL is the node's http or https URL. A postgres URL will do for its status.
	URL string
	// Authority is a file with the certificate to trust, if not those of the system.
	Authority string
	// Password is that of the URL's user, by default tidewater, unless the URL has its own.
	Password string
}

// Client talks to one node. It is safe for concurrent use.
type Client struct {
	url  *url.URL
	http *http.Client
}

// NewClient returns a client that has yet to connect.
func NewClient(t Target) (*Client, error) {
	u, err := url.Parse(t.URL)
	if err != nil || u.Host == "" || !strings.HasPrefix(u.Scheme, "http") && !strings.HasPrefix(u.Scheme, "postgres") {
		// The parser's error would quote the URL, and with it a password.
		return nil, errors.New("the URL must be like http://host:8432, https://host:8432 or postgres://tidewater@host:5432")
	}
	if _, has := u.User.Password(); !has && t.Password != "" {
		u.User = url.UserPassword(cmp.Or(u.User.Username(), catalog.Founder), t.Password)
	}
	transport := &http.Transport{MaxIdleConnsPerHost: 64, IdleConnTimeout: patience, TLSHandshakeTimeout: patience}
	c := &Client{url: u, http: &http.Client{Transport: transport}}
	if t.Authority == "" {
		return c, nil
	}
	pem, err := os.ReadFile(t.Authority)
	if err != nil {
		return nil, err
	}
	transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s holds no certificate; give the authority's, which `tidewater certs` wrote", t.Authority)
	}
	if c.speaksSQL() {
		query := u.Query()
		query.Set("sslmode", "verify-full")
		query.Set("sslrootcert", t.Authority)
		u.RawQuery = query.Encode()
	}
	return c, nil
}

// Host returns the node's address, without the password that its URL may have.
func (c *Client) Host() string { return c.url.Host }

func (c *Client) speaksSQL() bool { return strings.HasPrefix(c.url.Scheme, "postgres") }

// Refusal is a node's answer that it will not or cannot do something.
type Refusal struct {
	Code    int
	Message string
}

func (r *Refusal) Error() string { return r.Message }

// Do sends a request, and returns the body of a successful answer. If the node refuses, the error is
// a *Refusal.
func (c *Client) Do(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	if c.speaksSQL() {
		return nil, &Refusal{http.StatusBadRequest, "this command needs the node's http or https URL, which is `http` in the cluster file"}
	}
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.url.String(), "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, fmt.Errorf("no answer from the node at %s: %w", c.url.Host, cmp.Or(errors.Unwrap(err), err))
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, 4096)) // The status says enough, if this fails.
	message := cmp.Or(strings.TrimSpace(string(text)), response.Status)
	if response.StatusCode == http.StatusUnauthorized {
		message += "; give the right one with --password-file"
	}
	return nil, &Refusal{response.StatusCode, message}
}

// Post is Do for a request whose answer says only that it succeeded.
func (c *Client) Post(ctx context.Context, path string, body []byte) error {
	answer, err := c.Do(ctx, http.MethodPost, path, body)
	if err != nil {
		return err
	}
	return answer.Close()
}

// Status returns the node's report.
func (c *Client) Status(ctx context.Context) (*status.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	report := new(status.Report)
	if c.speaksSQL() {
		conn, err := pgx.Connect(ctx, c.url.String())
		if err != nil {
			return nil, err
		}
		defer conn.Close(ctx)
		return report, conn.QueryRow(ctx, "SELECT tidewater.status()", pgx.QueryExecModeSimpleProtocol).Scan(report)
	}
	body, err := c.Do(ctx, http.MethodGet, "/status", nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	if err := json.NewDecoder(body).Decode(report); err != nil {
		return nil, fmt.Errorf("%s does not answer as a Tidewater node would: %w", c.url.Host, err)
	}
	return report, nil
}
