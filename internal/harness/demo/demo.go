package demo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/workload"
)

// unattended is how long traffic runs if there is neither a duration nor a keyboard to end it.
const unattended = 20 * time.Second

// Run shows Ferrolink's traffic on a lab, with the money counted meanwhile, and audits it. On a
// terminal, keys cause faults. If the plan has no duration, the lab then stays up until ctx ends.
func Run(ctx context.Context, o Options, in, out *os.File) error {
	// Enough that two sites can take on the third's requests, at their higher floor, with no queue.
	o.Plan.Connections = 100 + int(o.Plan.Rate*0.6)
	err := onStage(ctx, o, out, func(s *stage) error {
		afterwards, cancel := untilInterruptedAgain(ctx)
		defer cancel()
		ctx, quit := context.WithCancel(ctx)
		defer quit()

		money, err := countMoney(ctx, s.lab)
		if err != nil {
			return err
		}
		var record *workload.Record
		if isTerminal(in) && isTerminal(out) {
			record, err = s.runOnScreen(ctx, quit, money, in, out)
		} else {
			record, err = s.runPlain(ctx, money, out)
		}
		if err := errors.Join(err, money.stop()); err != nil {
			return err
		}

		if err := s.lab.Wait(afterwards, lab.All); err != nil {
			return err
		}
		if _, err := s.judge(afterwards, []*workload.Record{record}, out); err != nil {
			return err
		}
		fmt.Fprintf(out, "%-10s %v\n", "money", money)
		if s.disturbed {
			fmt.Fprintln(out, "\nThe waits and the verdict include the pauses from your faults. The audit is what no fault may change.")
		}
		if ctx.Err() != nil {
			return nil
		}
		s.printInvitation(out)
		if o.Plan.Duration != 0 {
			fmt.Fprintln(out, "\nWithout --duration, the cluster stays up for these.")
			return nil
		}
		fmt.Fprintln(out, "\nCtrl-C stops the nodes and deletes their data.")
		<-ctx.Done()
		return nil
	})
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// untilInterruptedAgain outlasts ctx, so that the first Ctrl-C still gets its audit, and the second
// still gets its clean-up.
func untilInterruptedAgain(ctx context.Context) (context.Context, context.CancelFunc) {
	again, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		interrupted, stop := signal.NotifyContext(again, os.Interrupt, syscall.SIGTERM)
		defer stop()
		<-interrupted.Done()
		cancel()
	})
	return again, cancel
}

func (s *stage) runPlain(ctx context.Context, money *moneyCount, out *os.File) (*workload.Record, error) {
	if s.traffic.Duration == 0 {
		s.traffic.Duration = unattended
	}
	fmt.Fprintln(out, "console:", s.lab.Nodes[0].HTTP)
	s.printLines(out)
	s.traffic.OnSecond = func(second workload.Second) { fmt.Fprintf(out, "%v | money %s\n", second, money.verdict()) }
	return workload.Run(ctx, s.traffic)
}

func (s *stage) psql(site, sql string) string {
	return fmt.Sprintf("psql '%s' -c '%s'", s.lab.Select(site)[0].SQL, sql)
}

func (s *stage) printInvitation(out *os.File) {
	fmt.Fprintf(out, `
Top up a card in the west, read it at once in the east, and see in what order it all happened:
  %s
  %s
  %s
Cause a fault, and watch it in the console at %s:
  %s lab cut central --dir %s
`,
		s.psql("west", "SELECT top_up(1, 2001, 3001, 500)"),
		s.psql("east", "SELECT * FROM cards WHERE id = 2001"),
		s.psql("central", fmt.Sprintf("SELECT * FROM tidewater.changes(%d, 10)", time.Now().Add(-200*time.Millisecond).UnixNano())),
		s.lab.Nodes[0].HTTP, os.Args[0], s.lab.Dir()) // Under `go run` the program is on no PATH.
}
