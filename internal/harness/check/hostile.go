package check

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/harness/check/history"
)

// The hostile client makes one attack after another (attacks.go, floods.go, owner.go) while the other clients work.
// What it is told is recorded only as a count for each SQLSTATE. What counts is how the others fare.
const (
	// nobody has no privilege at all. tenant may use one table, which no other client does, and has a schema.
	nobody, tenant  = "hostile_nobody", "hostile_tenant"
	hostilePassword = "hostile"

	// aftermath follows each attack and counts as part of it, since a node may go on with what it was given.
	aftermath = 1500 * time.Millisecond
	// leastAttack gives a p99 enough requests to stand on.
	leastAttack = 4 * time.Second
	// extraProbes at each node make a p99 of commits stand on hundreds of them.
	extraProbes = 5
	visitEvery  = 200 * time.Millisecond
	// hostileFiles is the limit on open files in the check's own lab, which a flood can then reach.
	hostileFiles = 4096
)

// attack is one way in which a client might harm the rest.
type attack struct {
	name string
	run  func(*assault)
	// refused says that it passes a stated limit, and so must be given 54000 or 53000.
	refused bool
	// owns says that it leaves things in the tenant's schema.
	owns bool
}

// Attacks lists the names of the hostile client's attacks.
func Attacks() (names []string) {
	for _, a := range attacks {
		names = append(names, a.name)
	}
	return names
}

func chooseAttacks(names []string) ([]attack, error) {
	if slices.Equal(names, []string{"all"}) {
		return attacks, nil
	}
	var chosen []attack
	for _, name := range names {
		i := slices.Index(Attacks(), name)
		if i < 0 {
			return nil, fmt.Errorf("there is no attack %q; choose all, or among %s", name, strings.Join(Attacks(), ", "))
		}
		chosen = append(chosen, attacks[i])
	}
	return chosen, nil
}

// assault is an attack in progress.
type assault struct {
	ctx context.Context
	// targets has one node of each site. The others' clients are at every node.
	targets []*node
	workers sync.WaitGroup

	mu      sync.Mutex
	answers map[string]int
}

// prepareHostility makes the hostile client's roles, and learns where the nodes listen for each other.
func (r *run) prepareHostility() error {
	c := r.newClient(r.lab.nodes[0])
	defer c.close()
	const setUp = `DROP TABLE IF EXISTS hostile_rows; DROP SCHEMA IF EXISTS hostile CASCADE; DROP ROLE IF EXISTS %[1]s; DROP ROLE IF EXISTS %[2]s;
		CREATE USER %[1]s PASSWORD '%[3]s'; CREATE USER %[2]s PASSWORD '%[3]s'; ALTER ROLE %[1]s SET tidewater.name_space = hostile;
		CREATE TABLE hostile_rows (k text PRIMARY KEY, n bigint); GRANT SELECT, INSERT, UPDATE, DELETE ON hostile_rows TO %[2]s;
		INSERT INTO hostile_rows SELECT 'row' || g, 0 FROM generate_series(1, 50000) g; ` + resetSchema
	if _, err := c.query("set up", fmt.Sprintf(setUp, nobody, tenant, hostilePassword)); err != nil {
		return err
	}
	rows, err := c.query("set up", "SELECT tidewater.status()")
	if err != nil || len(rows) != 1 {
		return errors.Join(err, fmt.Errorf("tidewater.status gave %d rows", len(rows)))
	}
	var status struct{ Nodes []struct{ Name, Peer string } }
	err = json.Unmarshal(rows[0][0], &status)
	for _, member := range status.Nodes {
		for _, n := range r.lab.within(member.Name) {
			n.peer = member.Peer
		}
	}
	return err
}

// attackInTurn shares the check's duration among the attacks.
func (r *run) attackInTurn(ctx context.Context, chosen []attack) {
	length := max(r.options.Duration/time.Duration(len(chosen))-aftermath, leastAttack)
	sleep(ctx, length+aftermath) // for comparison
	for _, a := range chosen {
		if ctx.Err() != nil {
			return
		}
		record := history.Attack{Name: a.name, MustBeRefused: a.refused, Begin: r.rec.now()}
		watching, stop := context.WithCancel(ctx)
		var watcher sync.WaitGroup
		watcher.Go(func() { record.Nodes = r.watchProcesses(watching) })
		record.Answers = r.assail(ctx, a, length)
		if a.owns {
			c := r.newClient(r.lab.nodes[0])
			_, _ = c.query("set up", resetSchema) // The record has any failure.
			c.close()
		}
		sleep(ctx, aftermath)
		stop()
		watcher.Wait()
		record.End = r.rec.now()
		fmt.Fprintf(r.out, "%9s to %-9s attack: %s\n", history.Format(record.Begin), history.Format(record.End), a.name)
		r.rec.update(func(h *history.History) { h.Attacks = append(h.Attacks, record) })
	}
}

// assail runs an attack for a time. One that must be refused goes on until it is, for up to a minute.
func (r *run) assail(ctx context.Context, a attack, length time.Duration) (answers map[string]int) {
	ctx, stop := context.WithCancel(ctx)
	s := &assault{ctx: ctx, answers: map[string]int{}}
	for _, site := range r.lab.sites {
		s.targets = append(s.targets, oneOf(r.rng, r.lab.within(site)...))
	}
	a.run(s)
	sleep(ctx, length)
	for end := time.Now().Add(time.Minute); a.refused && !s.wasRefused() && time.Now().Before(end) && ctx.Err() == nil; {
		sleep(ctx, visitEvery)
	}
	stop()
	s.workers.Wait()
	return s.answers
}

func (s *assault) wasRefused() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return history.Refusals(s.answers) > 0
}

func (s *assault) note(err error) {
	var t history.Txn
	conclude(&t, err)
	s.count(cmp.Or(t.Code, string(history.OK)))
}

// count counts an answer, unless it comes of the attack's own end.
func (s *assault) count(answer string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() == nil {
		s.answers[answer]++
	}
}

func (s *assault) connect(n *node, role string) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig(n.SQL)
	if err != nil {
		return nil, err
	}
	config.User, config.Password = role, hostilePassword
	return pgconn.ConnectConfig(s.ctx, config)
}

// sessions has count connections at each of the nodes call use again and again, until the attack ends.
// They then hang up without a word.
func (s *assault) sessions(nodes []*node, role string, count int, use func(*pgconn.PgConn) error) {
	for i := range count * len(nodes) {
		s.workers.Go(func() {
			for ; s.ctx.Err() == nil; sleep(s.ctx, backOff) {
				c, err := s.connect(nodes[i%len(nodes)], role)
				if err != nil {
					s.note(err)
					continue
				}
				hangUp := context.AfterFunc(s.ctx, func() { c.Conn().Close() })
				for s.ctx.Err() == nil && !c.IsClosed() {
					s.note(use(c))
				}
				hangUp()
				c.Conn().Close()
			}
		})
	}
}

// repeat has count connections at each target send the queries in order, again and again.
func (s *assault) repeat(role string, count int, queries ...string) {
	s.sessions(s.targets, role, count, func(c *pgconn.PgConn) error { return send(c, queries...) })
}

// send drops the results, and returns the first error. It sends every query, so a last COMMIT always comes.
func send(c *pgconn.PgConn, queries ...string) (first error) {
	for _, sql := range queries {
		if err := c.Exec(context.Background(), sql).Close(); first == nil {
			first = err
		}
	}
	return first
}

// visit logs in anew and asks /readyz, again and again. A node must have room for both, whatever others do.
func (r *run) visit(ctx context.Context, c *client) {
	web := newWebClient()
	for sleep(ctx, visitEvery) {
		c.close()
		_, _ = c.query("log in", "SELECT 1") // The record has any failure.
		_ = c.service("ask /readyz", func(ctx context.Context) error {
			status, text, err := get(ctx, web, c.node.HTTP+"/readyz", "")
			if err == nil && status != http.StatusOK {
				err = fmt.Errorf("/readyz gave %d: %s", status, text)
			}
			return err
		})
	}
}

// newWebClient returns a client that makes a connection for each request. It sends no secret, and so
// need not know whom it talks to.
func newWebClient() *http.Client {
	return &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
}

// get returns a page's status and text. It guesses at the password of a user, if given one.
func get(ctx context.Context, web *http.Client, url, user string) (status int, text string, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, "", err
	}
	if user != "" {
		request.SetBasicAuth(user, "a guess")
	}
	response, err := web.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response.StatusCode, strings.TrimSpace(string(body)), err
}
