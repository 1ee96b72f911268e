package demo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/term"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/workload"
)

const (
	enterScreen = "\x1b[?1049h\x1b[?25l" // a blank page that leaves the scroll-back alone, with no cursor
	leaveScreen = "\x1b[?25h\x1b[?1049l"
	ctrlC       = 3

	clockStep = 5 * time.Second
	chartSpan = 30 // seconds
)

// A screen is the live table, and the faults that its keys have caused.
type screen struct {
	*stage
	money   *moneyCount
	seconds []workload.Second
	cut     []string // sites
	stepped []string // nodes
	events  []string
}

// runOnScreen runs the traffic until Enter, or until Ctrl-C, which also calls quit. It ends all faults.
func (s *stage) runOnScreen(ctx context.Context, quit func(), money *moneyCount, in, out *os.File) (record *workload.Record, err error) {
	cooked, err := term.MakeRaw(int(in.Fd()))
	if err != nil {
		return nil, err
	}
	defer term.Restore(int(in.Fd()), cooked)
	fmt.Fprint(out, enterScreen)
	defer fmt.Fprint(out, leaveScreen)

	keys, seconds, ended := make(chan byte), make(chan workload.Second), make(chan struct{})
	go func() {
		for key := make([]byte, 1); ; {
			if _, err := in.Read(key); err != nil {
				return
			}
			select {
			case keys <- key[0]:
			case <-ended:
				return
			}
		}
	}()
	ctx, endTraffic := context.WithCancel(ctx)
	defer endTraffic()
	s.traffic.OnSecond = func(second workload.Second) { seconds <- second }
	go func() {
		defer close(ended)
		record, err = workload.Run(ctx, s.traffic)
	}()

	sc := &screen{stage: s, money: money}
	for {
		fmt.Fprint(out, "\x1b[H", strings.ReplaceAll(sc.draw(), "\n", "\x1b[K\r\n"), "\x1b[J")
		select {
		case <-ended:
			return record, errors.Join(err, sc.heal())
		case second := <-seconds:
			sc.seconds = append(sc.seconds[max(0, len(sc.seconds)+1-chartSpan):], second)
		case key := <-keys:
			if key == ctrlC {
				quit()
			} else if key == '\r' || key == 'q' {
				endTraffic()
			}
			sc.press(key)
		}
	}
}

// press causes the fault that a key stands for.
func (sc *screen) press(key byte) {
	var did string
	var err error
	switch key {
	case 'e', 'c', 'w':
		site := lab.Sites[strings.IndexByte("ecw", key)]
		did, err = "cut "+site+" off", sc.lab.Cut(site, lab.Others)
		sc.cut = append(sc.cut, site)
	case 'k':
		if n, ok := sc.victim(); ok {
			did, err = "pulled the plug on "+n, sc.lab.PowerOff(n)
		}
	case 's':
		if n, ok := sc.victim(); ok {
			did, err = fmt.Sprintf("stepped the clock of %s by %v", n, clockStep), sc.lab.StepClock(n, clockStep)
			sc.stepped = append(sc.stepped, n)
		}
	case 'h', 'q', '\r', ctrlC:
		did, err = "ended all faults", sc.heal()
	}
	sc.disturbed = sc.disturbed || strings.IndexByte("ecwks", key) >= 0
	if err != nil {
		did, _, _ = strings.Cut(err.Error(), "\n")
	}
	if did != "" {
		sc.events = append(sc.events[max(0, len(sc.events)-2):], fmt.Sprintf("%4d s  %s", sc.latest().At, did))
	}
}

// victim returns a healthy node, by choice at central, where the adjudicators gather.
func (sc *screen) victim() (name string, ok bool) {
	for _, n := range append(sc.lab.Select("central"), sc.lab.Nodes...) {
		if n.Running() && !slices.Contains(sc.stepped, n.Name) {
			return n.Name, true
		}
	}
	return "", false
}

func (sc *screen) heal() error {
	err := sc.lab.Heal()
	for _, n := range sc.stepped {
		err = errors.Join(err, sc.lab.StepClock(n, -clockStep))
	}
	sc.cut, sc.stepped = nil, nil
	return errors.Join(err, sc.lab.Start(lab.All))
}

func (sc *screen) latest() workload.Second {
	if len(sc.seconds) == 0 {
		return workload.Second{}
	}
	return sc.seconds[len(sc.seconds)-1]
}

func (sc *screen) draw() string {
	var b strings.Builder
	fmt.Fprintf(&b, "Tidewater: fares and top-ups at three sites, for %d s\n\n", sc.latest().At)
	const row = "%-8v %9v %6v %6v %6v %6v  %v\n"
	fmt.Fprintf(&b, row, "site", "commits/s", "failed", "floor", "p50", "p99", "commits, second by second")
	for i, site := range lab.Sites {
		second := sc.latest().Sites[i]
		p50, p99 := "-", "-"
		if second.Commits() > 0 {
			p50, p99 = fmt.Sprint(second.P50), fmt.Sprint(second.P99)
		}
		fmt.Fprintf(&b, row, site, second.Commits(), second.Failed, sc.lab.Floor(site).Milliseconds(), p50, p99, sc.chart(i))
	}
	b.WriteString("Waits are in ms. The floor is the round trip to the nearest other site.\n\n")
	for _, site := range lab.Sites {
		fmt.Fprintf(&b, "%-8s", site)
		for _, n := range sc.lab.Select(site) {
			state := fmt.Sprintf("clock %+d ms", sc.lab.ClockOffset(n).Round(time.Millisecond).Milliseconds())
			if !n.Running() {
				state = "DEAD"
			}
			fmt.Fprintf(&b, " %s: %-14s", strings.TrimPrefix(n.Name, site+"-"), state)
		}
		if slices.Contains(sc.cut, site) {
			b.WriteString(" CUT OFF")
		}
		b.WriteString("\n")
	}
	fmt.Fprintf(&b, "\nmoney    %s: %v\n", sc.money.verdict(), sc.money)
	fmt.Fprintf(&b, "console  %s\n", sc.lab.Nodes[0].HTTP)
	fmt.Fprintf(&b, "sql      psql '%s'\n\n", sc.lab.Nodes[0].SQL)
	b.WriteString("[e] [c] [w] cut a site off   [k] kill a node   [s] step a clock   [h] heal\n")
	b.WriteString("[Enter] audit, and keep the cluster to try   [Ctrl-C] audit and clean up\n\n")
	return b.String() + strings.Join(sc.events, "\n")
}

// chart draws a site's commits in each of the last seconds.
func (sc *screen) chart(site int) string {
	bars := []rune(" ▁▂▃▄▅▆▇█")
	most := int64(1)
	for _, s := range sc.seconds {
		most = max(most, s.Sites[site].Commits())
	}
	var line []rune
	for _, s := range sc.seconds {
		line = append(line, bars[(s.Sites[site].Commits()*int64(len(bars)-1)+most-1)/most])
	}
	return string(line)
}
