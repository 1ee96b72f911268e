package session

import (
	"cmp"
	"context"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/sched"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/exec"
	"tidewater/internal/txn"
)

// Each step of a build has a statement's whole timeout, since a build may rightly take minutes. But most
// take seconds, and like any statement must be answered within 10 s if the cluster stalls. So while a
// build is young, and has little to lose, it gives up on a stall that is longer than any fail-over's.
var youngBuild, longestFailOver = 10 * time.Second, 3500 * time.Millisecond

// buildOnline makes an index, or the like, while traffic goes on.
func (s *Session) buildOnline() {
	var notices []byte
	role := s.settings.identity.user
	ctx, opts, began, failed := s.ctx, txn.Options{Role: role, Bulk: role == catalog.Founder}, s.engine.env.Now(), false
	builder, end := s.engine.janitor.beginBuild()
	defer end()
	o, steps := &s.program.ops[0], 0
	change := exec.NewSchemaChange(cmp.Or(o.identity.role, role), "", o.statement.Text)
	if err := s.submitChanges([]exec.SchemaChange{change}); err != nil {
		s.refuse(err)
		return
	}
	// The steps that follow a failure clean up, and must not be cancelled too, nor wait out the same stall.
	fail := func() { ctx, failed = context.WithoutCancel(ctx), true }
	tag, err := o.statement.query.RunOnline(builder, &crew{s, &opts, began, fail}, func(step func(*engine.Executor) error) error {
		if steps++; steps == 2 && !failed {
			letWritersReplan(ctx, s.engine.env, sched.Since(s.engine.env, began))
		}
		if opts.MaxLag = maxLagOfBuild(s.engine.env, began); failed {
			opts.MaxLag = longestFailOver
		}
		answer, err := runStep(ctx, s.engine.env, opts, func() ([]byte, error) { return s.stepInTurn(ctx, opts, step) })
		if s.last, s.summed = s.txn.Last(), true; s.last.Commit != 0 {
			opts.Isolation, opts.Since = txn.RepeatableRead, s.last.Commit
		}
		for len(answer) > 0 {
			kind, body, rest := nextRecord(answer)
			if kind == recordError {
				_, err = decodeReport(body)
			} else {
				notices = append(notices, answer[:len(answer)-len(rest)]...)
			}
			answer = rest
		}
		if err != nil {
			fail()
		}
		return err
	})
	if change.Command = tag.Command; err == nil {
		s.auditChanges([]exec.SchemaChange{change})
	}
	s.endSubmission(err)
	if err != nil {
		s.refuse(err)
		return
	}
	s.deliver(appendTag(notices, tag))
	s.forgetPending()
}

// stepInTurn runs a step that may have to wait for loaders, or for other schema changes.
func (s *Session) stepInTurn(ctx context.Context, opts txn.Options, step func(*engine.Executor) error) ([]byte, error) {
	for {
		answer, err := s.txn.Run(ctx, opts, nil, func(tx txn.Tx) ([]byte, bool, error) {
			answer, commit, err := s.attemptStep(tx, step)
			s.noteAltered(tx)
			return answer, commit, err
		})
		if s.noteOutcome(err); s.awaitSchemaTurn(ctx, err) {
			continue
		}
		retry, waits := err.(*txn.RetryAfter)
		if !waits {
			return answer, err
		}
		since, err := retry.Wait()
		if err != nil {
			return nil, err
		}
		opts.Since = max(opts.Since, since)
	}
}

func maxLagOfBuild(env sched.Env, began time.Time) time.Duration {
	if sched.Since(env, began) < youngBuild {
		return longestFailOver
	}
	return 0
}

// letWritersReplan follows the announcement of a build, which took about a round trip. That has sent the table's writers back to
// be planned anew. A small table's build would be published before those from afar have come again, and cost them two more trips.
func letWritersReplan(ctx context.Context, env sched.Env, roundTrip time.Duration) {
	const longest = 250 * time.Millisecond
	sched.Sleep(ctx, env, min(2*roundTrip, longest))
}

// runStep runs one transaction of a build. Once a build is under way it waits out an overload, since
// to give up would waste all its work.
func runStep(ctx context.Context, env sched.Env, opts txn.Options, transact func() ([]byte, error)) ([]byte, error) {
	const pause, tries = 100 * time.Millisecond, 100
	for try := 1; ; try++ {
		if answer, err := transact(); err == nil || opts.Since == 0 || try == tries || ctx.Err() != nil || pgerr.From(err).Code != pgerr.Overloaded {
			return answer, err
		}
		sched.Sleep(ctx, env, pause)
	}
}

func (s *Session) attemptStep(tx txn.Tx, step func(*engine.Executor) error) (answer []byte, commit bool, err error) {
	r := s.takeRunner()
	defer r.release(&s.engine.runners)
	if err = r.begin(tx, &s.program, nil); err == nil {
		err = r.assume()
	}
	if err == nil {
		err = step(r.x)
	}
	if err == nil {
		err = r.x.FinishSurveys() // No step makes a survey today, but one that went unfinished would go unchecked.
	}
	if err == nil {
		err = r.passFence()
	}
	answer, r.out = r.out, nil
	switch {
	case err == nil:
		return answer, true, nil
	case r.fromTx(err):
		return nil, false, r.x.TxErr()
	}
	return appendReport(answer, recordError, "", pgerr.From(err)), false, nil
}
