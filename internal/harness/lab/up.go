package lab

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	upTimeout = 2 * time.Minute
	// A node whose clock is further off than clockBound may rightly refuse commits for good, so Up
	// waits only fencedWait for it.
	clockBound = 40 * time.Millisecond
	fencedWait = 10 * time.Second
)

// Up starts the lab in dir, and returns when every node commits. If dir holds no lab, it first makes
// one from the options; otherwise only their Launch counts. A lab that was down comes up without the
// faults that Heal ends.
func Up(ctx context.Context, dir string, o Options) (*Lab, error) {
	l, err := Prepare(dir, o)
	if err != nil {
		return nil, err
	}

	wasDown := !slices.ContainsFunc(l.Nodes, Node.Running)
	if wasDown {
		err = l.Heal()
	}
	if err == nil {
		err = errors.Join(l.Resume(All), l.Start(All))
	}
	if err == nil {
		err = l.Wait(ctx, All)
	}
	if err != nil {
		if wasDown {
			err = errors.Join(err, l.Kill(All))
		}
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// Prepare opens the lab in dir, which it first makes from the options if there is none. It starts no node.
func Prepare(dir string, o Options) (*Lab, error) {
	if err := o.validate(); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	err = locked(dir, func() error {
		if Exists(dir) {
			return nil
		}
		return create(dir, o)
	})
	if err != nil {
		return nil, err
	}
	l, err := Open(dir)
	if err != nil {
		return nil, err
	}
	l.launch = o.Launch
	return l, nil
}

// Wait returns when each node of target is ready and has committed a transaction.
func (l *Lab) Wait(ctx context.Context, target string) error {
	nodes, err := l.resolve(target)
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var wg sync.WaitGroup
	for _, i := range nodes {
		wg.Go(func() {
			if err := l.waitForNode(ctx, i); err != nil {
				fail(err)
			}
		})
	}
	wg.Wait()
	return context.Cause(ctx)
}

func (l *Lab) waitForNode(ctx context.Context, i int) error {
	n := l.Nodes[i]
	for began := time.Now(); ; {
		err := n.commit(ctx)
		switch {
		case err == nil || ctx.Err() != nil:
			return nil
		case !n.Running():
			return n.ended()
		case l.board.ClockOffset(i).Abs() > clockBound && time.Since(began) > fencedWait:
			return nil
		case time.Since(began) > upTimeout:
			return fmt.Errorf("node %s commits nothing after %v: %w; its log is %s", n.Name, upTimeout, err, n.Log)
		}
		time.Sleep(max(50*time.Millisecond, time.Duration(len(l.Nodes))*5*time.Millisecond)) // The questions must not starve the nodes.
	}
}

// commit makes a real commit that shows in no table and not in the change feed: a named transaction that only reads commits its name.
func (n Node) commit(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	// A node that an operator has drained commits, and would never be ready. So it is with one whose disk has been made slow.
	_, err := n.Get(ctx, "/readyz")
	if err != nil && !strings.Contains(err.Error(), "draining: an operator") && !strings.Contains(err.Error(), "slow: its disk") {
		return err
	}
	conn, err := pgconn.Connect(ctx, n.SQL)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, "SET tidewater.next_name = 'lab-"+rand.Text()+"'; SELECT FROM generate_series(1, 1)").ReadAll()
	return err
}

// Get returns one of the node's HTTP pages, such as "/status".
func (n Node) Get(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.HTTP+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := n.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s says %s: %.500s", path, response.Status, strings.TrimSpace(string(body)))
	}
	return body, err
}

// ended describes the death of a node that should be running.
func (n Node) ended() error {
	return fmt.Errorf("node %s has ended; its log, %s, closes with:\n%s", n.Name, n.Log, n.LogTail(10))
}

// LogTail returns the last lines of the node's log.
func (n Node) LogTail(count int) string {
	text, err := os.ReadFile(n.Log)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(lines[max(len(lines)-count, 0):], "\n")
}
