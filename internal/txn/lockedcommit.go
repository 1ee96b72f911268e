package txn

import (
	"context"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/txn/admission"
)

// A commit that writes or locks a row which another client has locked waits at its coordinator, where it goes before all locks
// that are not yet granted. The coordinator tells the gateway, which owns the statement's time, and withdraws the request
// when that is up or the statement is cancelled.

// A request is withdrawn withdrawalTakes before its gateway would give it up, so that it ends in a verdict and not in doubt.
const withdrawalTakes = 600 * time.Millisecond

// lockedCommit is a submitCall's part in such a wait.
type lockedCommit struct {
	ctx          context.Context
	ticket       admission.Ticket
	lockDeadline time.Duration
	// timeoutAt, if not 0, stands in for a timer that would end ctx.
	timeoutAt time.Duration
	// actsFirst says that its session has something to do before any wait, and will then submit it again.
	actsFirst bool
	// metLock says that the coordinator has told of the wait.
	metLock, withdrawn bool
}

// noteWaiting takes the coordinator's word that a request waits for a lock. A successor may say so again.
func (call *submitCall) noteWaiting() {
	if !call.metLock {
		call.ticket.Unblock() // The wait is no sign of overload.
	}
	call.metLock, call.withdrawn, call.deadline = true, false, max(call.deadline, call.lockDeadline)
}

func (call *submitCall) withdrawAt() time.Duration {
	return min(call.lockDeadline, call.deadline-withdrawalTakes)
}

func (call *submitCall) cancelled(now time.Duration) bool {
	return call.ctx.Err() != nil || call.timeoutAt != 0 && now >= call.timeoutAt
}

func (g *Gateway) withdrawIfDue(call *submitCall, now time.Duration) {
	if call.metLock && !call.withdrawn && call.coordinator.epoch == g.epoch.Number && (call.actsFirst || now >= call.withdrawAt() || call.cancelled(now)) {
		call.withdrawn = true
		adjudicator.Withdraw(g.streams[call.coordinator.log], call.ID)
	}
}

// afterLocked follows the ruling Locked.
func (s *session) afterLocked(call *submitCall) outcome {
	now := s.g.env.Now()
	s.runner.callsLeft = 0
	switch s.actNow(); {
	case s.ctx.Err() != nil:
		return failure(cancelled(s.ctx))
	case now < call.withdrawAt() && (call.Program != nil || call.isCall()):
		return outcome{kind: waitedForLock}
	case now < call.withdrawAt():
		return outcome{kind: due, floor: call.verdict.Floor}
	case now < call.lockDeadline:
		if err := s.sleep(call.lockDeadline - now); err != nil {
			return failure(err)
		}
	}
	return outcome{kind: lockTimedOut, err: s.lockTimeoutError()}
}

// tooLateToSubmit follows waits in line that have left so little time that a request might end in doubt. A refusal is better.
func (s *session) tooLateToSubmit() outcome {
	left := s.timeInLine(s.lockLimit())
	if left > leastStep {
		return failure(s.g.gaveUp())
	}
	if err := s.sleep(left); err != nil {
		return failure(err)
	}
	return failure(s.lockTimeoutError())
}
