// Package queue is a table of jobs that workers take with FOR UPDATE SKIP LOCKED.
//
// A worker that finishes job n adds job n + depth, so the queue never runs dry, and its rows tell
// how many jobs of each residue have been done.
package queue

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"tidewater/internal/harness/workload/app"
)

const (
	depth    = 1000
	workTime = 10 * time.Millisecond
)

// The facts of a transaction: the last job that it took, and how many it began work on in all its attempts.
const (
	factJob = iota
	factRuns
)

const (
	takeJob   = "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
	deleteJob = "DELETE FROM jobs WHERE id = $1"
	addJob    = "INSERT INTO jobs VALUES ($1)"
)

const clauseJobs = "jobs"

// App implements app.App.
type App struct{}

// Schema implements app.App.
func (App) Schema() app.Schema {
	return app.Schema{
		Create: "CREATE TABLE jobs (id bigint PRIMARY KEY)",
		Drop:   "DROP TABLE IF EXISTS jobs",
		Probe:  "SELECT 1 FROM jobs WHERE id = 0",
		Batches: []app.Batch{func() []app.Copy {
			jobs := app.Copy{Table: "jobs"}
			for id := range depth {
				jobs.Add(id)
			}
			return []app.Copy{jobs}
		}},
	}
}

// Open implements app.App. The opening is the jobs that wait.
func (App) Open(ctx context.Context, db app.DB) ([]int64, error) {
	return app.Collect(ctx, db, "SELECT id FROM jobs", func(r app.Row) int64 { return r.Int(0) })
}

// Mix implements app.App.
func (App) Mix() app.Mix {
	return app.Mix{Kinds: []string{"job"}, Statements: []string{takeJob, deleteJob, addJob}}
}

// Draw implements app.App.
func (App) Draw(*rand.Rand, int64, int) app.Transaction { return app.Transaction{Try: work} }

// noJob is what a worker takes when others have all the jobs.
const noJob = -1

func work(c app.Conn, facts *app.Facts) error {
	return c.Transact(func() error {
		facts[factJob] = noJob
		rows, err := c.Query(takeJob)
		if err != nil || len(rows) == 0 {
			return err
		}
		job := rows[0].Int(0)
		facts[factJob] = job
		facts[factRuns]++
		time.Sleep(workTime)
		if _, err := c.Query(deleteJob, job); err != nil {
			return err
		}
		_, err = c.Query(addJob, job+depth)
		return err
	})
}

// Audit implements app.App. A job that is done twice is wrong. One that is begun twice is only counted, since a
// fault may rightly cause that.
func (a App) Audit(ctx context.Context, db app.DB, h *app.History, report app.Reporter) (string, error) {
	waiting, err := a.Open(ctx, db)
	if err != nil {
		return "", err
	}
	next := map[int64]int64{}
	for _, job := range waiting {
		next[job%depth] = job
	}
	if len(waiting) != depth || len(next) != depth {
		report(clauseJobs, "%d jobs of %d residues wait, not one of each of %d", len(waiting), len(next), depth)
	}
	if h == nil {
		return fmt.Sprintf("%d jobs wait", len(waiting)), nil
	}

	unexplained := map[int64]bool{}
	for _, first := range h.Opening {
		for job := first; job < next[first%depth]; job += depth {
			unexplained[job] = true
		}
	}
	done, runs := len(unexplained), int64(0)
	for _, inDoubt := range []bool{false, true} {
		for _, r := range h.Receipts {
			job := r.Facts[factJob]
			if r.InDoubt != inDoubt || job == noJob {
				continue
			}
			if !inDoubt && !unexplained[job] {
				report(clauseJobs, "job %d was acknowledged twice, or still waits", job)
			}
			runs += r.Facts[factRuns]
			delete(unexplained, job)
		}
	}
	for job := range unexplained {
		report(clauseJobs, "job %d is gone, but no worker finished it", job)
	}
	return fmt.Sprintf("%d jobs were done, and ran %d times", done, runs), nil
}
