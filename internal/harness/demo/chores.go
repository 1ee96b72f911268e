package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/workload"
	"tidewater/internal/server/backup"
	"tidewater/internal/server/backup/place"
	"tidewater/internal/server/status"
)

const (
	// longestRestartPause is how long a rolling restart may keep any request waiting.
	longestRestartPause = workload.Millis(500)
	// healthyWithin is how long a restarted node may take to make the cluster healthy again.
	healthyWithin = 2 * time.Minute
)

// A chore is an operator's work that is done under load. The measured time lasts as long as it does.
type chore struct {
	do func(context.Context, *stage, io.Writer) error
	// judge fails if the run missed the chore's target.
	judge func(context.Context, *stage, *workload.Result, io.Writer) error
}

var chores = map[string]chore{
	"backup":   {takeBackup, judgeBackup},
	"restarts": {restartAll, judgeRestarts},
}

func (s *stage) backupFile() string { return filepath.Join(s.lab.Dir(), "bench.backup") }

// takeBackup asks a node of east, which has the most traffic.
func takeBackup(ctx context.Context, s *stage, out io.Writer) error {
	client, err := s.lab.Admin(s.lab.Nodes[0])
	if err != nil {
		return err
	}
	file, err := place.Access{}.File(s.backupFile())
	if err != nil {
		return err
	}
	return backup.Take(ctx, client, file, backup.DefaultRate, out)
}

// judgeBackup restores the backup into a lab of another size, and audits that.
func judgeBackup(ctx context.Context, s *stage, result *workload.Result, out io.Writer) (err error) {
	defer func() { err = errors.Join(err, os.Remove(s.backupFile())) }()
	o := lab.Defaults()
	o.NodesPerSite, o.Tied = 1+len(s.lab.Select(lab.Sites[0]))%3, true
	fmt.Fprintf(out, "\nrestoring into %d new nodes\n", len(lab.Sites)*o.NodesPerSite)
	fresh, err := lab.Up(ctx, filepath.Join(s.lab.Dir(), "restored"), o)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, fresh.Destroy()) }()
	client, err := fresh.Admin(fresh.Nodes[0])
	if err != nil {
		return err
	}
	file, err := place.Access{}.File(s.backupFile())
	if err != nil {
		return err
	}
	if err := backup.Restore(ctx, client, file, backup.Selection{}, out); err != nil {
		return err
	}
	targets, err := targetsOf(fresh)
	if err != nil {
		return err
	}
	report, err := workload.Audit(ctx, workload.AuditOptions{Targets: targets})
	if err != nil {
		return err
	}
	fmt.Fprintln(out, "the audit of the restore", report)
	if report.Cards != result.Audit.Cards || report.Entries == 0 {
		return fmt.Errorf("the restore has %d of %d cards, and %d entries", report.Cards, result.Audit.Cards, report.Entries)
	}
	if !result.Held {
		return errors.New("the load was not held during the backup")
	}
	return nil
}

// restartAll follows the runbook: one node at a time, each once the cluster is healthy again.
func restartAll(ctx context.Context, s *stage, out io.Writer) error {
	for _, n := range s.lab.Nodes {
		fmt.Fprintln(out, "restarting", n.Name)
		if err := errors.Join(s.lab.Drain(n.Name), s.lab.Start(n.Name)); err != nil {
			return err
		}
		if err := awaitHealth(ctx, s.lab, n); err != nil {
			return err
		}
	}
	return nil
}

func awaitHealth(ctx context.Context, l *lab.Lab, n lab.Node) error {
	client, err := l.Admin(n)
	if err != nil {
		return err
	}
	for began := time.Now(); time.Since(began) < healthyWithin && ctx.Err() == nil; time.Sleep(time.Second) {
		if report, err := client.Status(ctx); err == nil && report.Health == status.Healthy {
			return nil
		}
	}
	return errors.Join(fmt.Errorf("node %s did not call the cluster healthy within %v of its restart", n.Name, healthyWithin), ctx.Err())
}

// judgeRestarts takes the longest wait of all for the pause, whichever node the request began at.
func judgeRestarts(_ context.Context, _ *stage, result *workload.Result, out io.Writer) error {
	var failed int64
	var pause workload.Millis
	for _, s := range result.Sites {
		failed, pause = failed+s.Requests.Failed+s.Reads.Failed, max(pause, s.Requests.Max, s.Reads.Max)
	}
	fmt.Fprintf(out, "\nthrough the restarts %d requests failed, and the slowest took %v ms\n", failed, pause)
	if failed > 0 || pause >= longestRestartPause {
		return fmt.Errorf("a rolling restart must fail no request, and keep none waiting for %v ms", longestRestartPause)
	}
	return nil
}

// watchConsole asks a node what an open console does, as often, for a time.
func watchConsole(ctx context.Context, n lab.Node, d time.Duration) error {
	for began := time.Now(); time.Since(began) < d; time.Sleep(time.Second) {
		for _, path := range []string{"/status", "/traffic"} {
			if _, err := n.Get(ctx, path); err != nil {
				return fmt.Errorf("the console of node %s: %w", n.Name, err)
			}
		}
	}
	return nil
}
