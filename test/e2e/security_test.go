package e2e

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/base/certs"
	"tidewater/internal/base/config"
	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
)

func TestSecureLab(t *testing.T) {
	o := labtest.Options(1)
	o.Secure, o.RTT = true, []float64{20, 30, 40}
	l := labtest.Up(t, o)
	east := l.Nodes[0]
	cluster, err := config.Load(filepath.Join(l.Dir(), "cluster.toml"))
	check(t, err)
	admin := connect(t, l, "east")
	admin.must("CREATE ROLE gate LOGIN PASSWORD 'gate-secret'; CREATE ROLE watch LOGIN PASSWORD 'watch-secret'")
	admin.must("GRANT EXECUTE ON FUNCTION tidewater.status TO watch")

	t.Run("MetricsAreDocumented", func(t *testing.T) { testMetricsAreDocumented(t, l) })
	t.Run("AlertsHaveTheirMetrics", func(t *testing.T) { testAlertsHaveTheirMetrics(t, l) })

	t.Run("SQL", func(t *testing.T) {
		for state, url := range map[string]string{
			"28P01": strings.Replace(east.SQL, l.Password, "wrong", 1),
			"28000": strings.Replace(east.SQL, "verify-full", "disable", 1),
		} {
			_, err := pgx.Connect(t.Context(), url)
			if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != state {
				t.Errorf("want %s, got %v", state, err)
			}
		}
	})

	t.Run("HTTP", func(t *testing.T) {
		browser := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
		for _, c := range []struct {
			path string
			user *url.Userinfo
			want int
		}{
			{"/healthz", nil, http.StatusOK},
			{"/readyz", nil, http.StatusOK},
			{"/", nil, http.StatusUnauthorized},
			{"/status", nil, http.StatusUnauthorized},
			{"/debug/pprof/", nil, http.StatusUnauthorized},
			{"/metrics", url.UserPassword("tidewater", "wrong"), http.StatusUnauthorized},
			{"/metrics", url.UserPassword("gate", "gate-secret"), http.StatusForbidden},
			{"/metrics", url.UserPassword("watch", "watch-secret"), http.StatusOK},
			{"/metrics", url.UserPassword("tidewater", l.Password), http.StatusOK},
		} {
			response, err := browser.Get((&url.URL{Scheme: "https", User: c.user, Host: cluster.Nodes[0].HTTP, Path: c.path}).String())
			check(t, err)
			if response.Body.Close(); response.StatusCode != c.want {
				t.Errorf("%s as %q: got %s, want %d", c.path, c.user.Username(), response.Status, c.want)
			}
		}
	})

	t.Run("StrangerAtThePeerPort", func(t *testing.T) {
		dir := t.TempDir()
		check(t, certs.Issue(dir, cluster.Name, "west-1", nil, time.Hour))
		forged, err := tls.LoadX509KeyPair(filepath.Join(dir, "west-1.crt"), filepath.Join(dir, "west-1.key"))
		check(t, err)
		conn, err := tls.Dial("tcp", cluster.Nodes[0].Peer, &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{forged}})
		check(t, err) // in TLS 1.3 the verdict comes after the dialer's part
		defer conn.Close()
		if _, err := conn.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "bad certificate") {
			t.Fatalf("a certificate of another authority got %v", err)
		}
	})

	// A node that is started after the change trusts only the new authority, so it gets in only if the
	// others, which ran on, both show and accept the new certificates.
	t.Run("ReplaceAllCertificates", func(t *testing.T) {
		pid := east.PID()
		check(t, os.RemoveAll(filepath.Dir(l.Authority)))
		if out, err := tidewater(t, l.Dir(), "certs", "--cluster", "cluster.toml"); err != nil {
			t.Fatalf("%v:\n%s", err, out)
		}
		renewed, err := lab.Up(t.Context(), l.Dir(), o)
		check(t, err)
		defer renewed.Close()
		check(t, errors.Join(renewed.Kill("west"), renewed.Start("west"), renewed.Wait(t.Context(), lab.All)))
		if east.PID() != pid {
			t.Fatal("east was restarted")
		}
	})

	for _, n := range l.Nodes {
		log, err := os.ReadFile(n.Log)
		check(t, err)
		for _, secret := range []string{l.Password, "-secret", "PRIVATE KEY"} {
			if strings.Contains(string(log), secret) {
				t.Errorf("the log of %s holds %q", n.Name, secret)
			}
		}
	}
}
