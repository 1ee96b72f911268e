package txn

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/txn/admission"
)

func TestNoCallIsStarted(t *testing.T) {
	for name, hinder := range map[string]func(*caller){
		"shut valve":  func(c *caller) { c.g.receiveValve(adjudicator.Shut) },
		"short disks": func(c *caller) { c.g.shortage.Store(new(diskShortage)) },
		"forgotten":   func(c *caller) { c.g.templates.forgetIdle(c.Now() + 2*templateLife) },
		"not simple":  func(c *caller) { c.call.Template.noteAttempt(false, false, c.Now()) },
		"sent back": func(c *caller) {
			for range maxSentBack / sentBackWeight {
				c.call.Template.NoteSentBack()
			}
			for range 2 * placingScore {
				c.call.Template.noteAttempt(true, true, c.Now())
			}
		},
	} {
		c := newCaller(t)
		before := c.starts()
		if hinder(c); !before || c.starts() {
			t.Errorf("%s: a call was started before: %v, and is now: %v", name, before, c.starts())
		}
	}
}

func TestTemplateThatIsSeldomSimpleIsNoCall(t *testing.T) {
	var template Template
	for i := 1; i <= 1000; i++ {
		if template.noteAttempt(false, i%10 >= 5, 0); i > 20 && template.choosesCall(nil, 0) {
			t.Fatalf("it is a call after %d attempts, of which every other was simple", i)
		}
	}
}

func TestSimpleTemplateIsLookedAtAgainBeforeItIsForgotten(t *testing.T) {
	c, attempts := newCaller(t), 0
	for now, end := c.Now(), c.Now()+10*trustFor+time.Second; now < end; now += 10 * time.Millisecond {
		if c.g.templates.forgetIdle(now); !c.call.Template.choosesCall(nil, now) {
			attempts++
		}
	}
	if attempts != 10 {
		t.Errorf("%d were attempted, and not 10", attempts)
	}
}

// calledIn returns how many of a template's transactions are calls, if they come every 2 µs for a second.
func (c *caller) calledIn(t *Template) (calls int) {
	for range 500_000 {
		if c.Time += 2 * time.Microsecond; c.g.mayCall(t, 0, c.Time) {
			calls++
		}
	}
	return calls
}

func TestOnlyWhatAGatewayCanSpareTheAdjudicatorIsBounded(t *testing.T) {
	const all, steps = 500_000, 32
	allowed := func(work time.Duration) int { return int(allowedPerSecond / (callWork + work)) }
	reads := func(work time.Duration) int { return int((readsPerSecond + allowedAtOnce) / work) }
	for name, test := range map[string]struct {
		valve             adjudicator.Valve
		onlyReads, reruns bool
		cost              cost
		want              int
	}{
		"light write":               {valve: adjudicator.Warm, cost: cost{rows: 30, steps: steps}, want: all},
		"light write, cold":         {valve: adjudicator.Cold, cost: cost{rows: lightRows, steps: steps}, want: all},
		"write of many rows, cold":  {valve: adjudicator.Cold, cost: cost{rows: 30, steps: steps}, want: allowed(steps*StepWork + 30*(rowWork+missWork))},
		"heavy write":               {valve: adjudicator.Warm, cost: cost{steps: 1000}, want: allowed(1000 * StepWork)},
		"heavy write that is rerun": {valve: adjudicator.Cold, reruns: true, cost: cost{steps: 1000}, want: all},
		"read":                      {valve: adjudicator.Warm, onlyReads: true, cost: cost{rows: 2, steps: steps}, want: reads(callWork + steps*StepWork + 2*rowWork)},
		"read, cold":                {valve: adjudicator.Cold, onlyReads: true, cost: cost{rows: 1}, want: reads(coldReadWeight * (callWork + rowWork + missWork))},
		"wide read":                 {valve: adjudicator.Warm, onlyReads: true, cost: cost{logged: 1000}, want: reads(1000 * byteWork)},
	} {
		c, template := newCaller(t), &Template{onlyReads: test.onlyReads}
		c.g.receiveValve(test.valve)
		template.noteCost(test.cost, 0)
		for range placingScore {
			template.noteReruns(new(attempt), test.reruns)
		}
		if got := c.calledIn(template); got < test.want*97/100 || got > test.want*103/100 {
			t.Errorf("%s: %d were calls, and not about %d", name, got, test.want)
		}
	}
}

func TestGatewaysShareOneAllowance(t *testing.T) {
	const gateways, work = 9, 10 * time.Microsecond
	var a allowance
	var spent time.Duration
	for now := time.Duration(0); now < 10*time.Second; now += work {
		if a.take(allowedWork, int(work), gateways, now) {
			spent += work
		}
	}
	if want := 10*allowedPerSecond/gateways + allowedAtOnce; (spent - want).Abs() > want/100 {
		t.Errorf("one of %d gateways has spent %v, and not %v", gateways, spent, want)
	}
}

func TestTemplatesAreBounded(t *testing.T) {
	g := newTestGateway(t)
	for i := range 10 * maxTemplateMemory / templateCharge {
		g.templates.add(admission.ClassID{}, fmt.Append(nil, i), false, maxTemplateMemory, 0)
	}
	if len(g.templates.byKey) > maxTemplateMemory/templateCharge {
		t.Fatalf("%d templates are kept", len(g.templates.byKey))
	}
	if g.templates.forgetIdle(2 * templateLife); g.templates.memory != 0 {
		t.Fatalf("%d bytes are still counted", g.templates.memory)
	}
}

func TestHeavyTemplateIsPlacedSoon(t *testing.T) {
	var template Template
	for range 3 {
		template.noteReruns(&attempt{steps: maxRerunSteps / 2}, true)
		template.noteAttempt(true, false, 0)
	}
	if !template.choosesCall(nil, 2*probePeriod) || template.reruns.Load() < placingScore {
		t.Error("it is attempted at its gateway")
	}
}
