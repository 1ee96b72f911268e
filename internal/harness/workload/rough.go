package workload

import (
	"fmt"
	"io"
	"math/rand/v2"
	"text/tabwriter"
	"time"
)

// A TroubleKind is one of the things that go wrong on a rough day.
type TroubleKind string

// The kinds of trouble. All but PacketLoss strike a machine.
const (
	Silence     TroubleKind = "silence"
	PowerLoss   TroubleKind = "power-loss"
	SlowNetwork TroubleKind = "slow-network"
	Stutter     TroubleKind = "stutter"
	SlowDisk    TroubleKind = "slow-disk"
	ClockStep   TroubleKind = "clock-step"
	PacketLoss  TroubleKind = "packet-loss"
)

// How bad each is.
const (
	NetworkDelay              = 60 * time.Millisecond
	StutterStop, StutterEvery = 50 * time.Millisecond, 150 * time.Millisecond
	SyncDelay                 = 200 * time.Millisecond
	clockStep                 = 5 * time.Second
	LossShare                 = 0.001
)

var machineTroubles = []TroubleKind{Silence, PowerLoss, SlowNetwork, Stutter, SlowDisk, ClockStep}

// Adjudicator is the target that means whichever machine adjudicates when the trouble comes.
const Adjudicator = "adjudicator"

// DefaultTroubleEvery is the rules' minute.
const DefaultTroubleEvery = time.Minute

// RoughTroubles is how many troubles a run has by default: those that it must, and each kind at one more machine.
const RoughTroubles = 13

// A Trouble is one entry of a rough run's schedule.
type Trouble struct {
	// At is since the warm-up began.
	At    time.Duration `json:"at_ns"`
	Lasts time.Duration `json:"lasts_ns"`
	Kind  TroubleKind   `json:"kind"`
	// Target is Adjudicator, a site's nth node such as east-2, or the site at one end of a link.
	Target string `json:"target"`
	// OtherEnd is for PacketLoss, and Step for ClockStep.
	OtherEnd string        `json:"other_end,omitempty"`
	Step     time.Duration `json:"step_ns,omitempty"`
}

func (t Trouble) String() string {
	if t.Kind == PacketLoss {
		return fmt.Sprintf("%s between %s and %s", t.Kind, t.Target, t.OtherEnd)
	}
	return fmt.Sprintf("%s at %s", t.Kind, t.Target)
}

func (t Trouble) instruction() string {
	switch t.Kind {
	case Silence:
		return "it sends and answers nothing"
	case PowerLoss:
		return "cut its power, and start it again at the end"
	case SlowNetwork:
		return fmt.Sprintf("add %v to all that it sends", NetworkDelay)
	case Stutter:
		return fmt.Sprintf("stop its process for %v in every %v", StutterStop, StutterEvery)
	case SlowDisk:
		return fmt.Sprintf("add %v to each sync", SyncDelay)
	case ClockStep:
		return fmt.Sprintf("step its clock by %v, and back at the end", t.Step)
	}
	return fmt.Sprintf("lose %v%% of the packets each way", 100*LossShare)
}

// DrawTroubles returns the schedule of a rough run, which follows from the plan's seed and times.
func (p *Plan) DrawTroubles(nodesPerSite int) ([]Trouble, error) {
	count, least := int(p.Duration/p.TroubleEvery), len(machineTroubles)+1
	if count < least {
		return nil, fmt.Errorf("rough needs a duration of %v or more, for its %d kinds of trouble", time.Duration(least)*p.TroubleEvery, least)
	}
	random := rand.New(rand.NewPCG(p.Seed, mix(p.Seed)))
	var troubles []Trouble
	// The kinds are dealt in rounds. The first goes to the adjudicator.
	for round := 0; len(troubles) < count; round++ {
		for _, i := range random.Perm(len(machineTroubles)) {
			t := Trouble{Kind: machineTroubles[i], Target: Adjudicator}
			if round > 0 {
				t.Target = fmt.Sprintf("%s-%d", Sites[random.IntN(siteCount)], 1+random.IntN(nodesPerSite))
			}
			if t.Kind == ClockStep {
				t.Step = clockStep * time.Duration(1-2*random.IntN(2))
			}
			troubles = append(troubles, t)
		}
		link := random.IntN(siteCount)
		troubles = append(troubles, Trouble{Kind: PacketLoss, Target: Sites[link], OtherEnd: Sites[(link+1)%siteCount]})
	}
	troubles = troubles[:count]
	random.Shuffle(count, func(i, j int) { troubles[i], troubles[j] = troubles[j], troubles[i] })
	for i := range troubles {
		// Each comes early enough in its minute to leave time for what its end brings.
		troubles[i].At, troubles[i].Lasts = p.Warmup+time.Duration(i)*p.TroubleEvery+p.TroubleEvery/12, p.TroubleEvery/2
	}
	return troubles, nil
}

// Announce prints what a run is about to do, with a rough one's schedule.
func (p *Plan) Announce(w io.Writer) {
	if fmt.Fprintln(w, p); len(p.Troubles) > 0 {
		p.WriteTroubles(w)
	}
}

// WriteTroubles prints the schedule for whoever makes the troubles.
func (p *Plan) WriteTroubles(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "from\tuntil\ttrouble\t(seconds count from the start of the warm-up)")
	for _, t := range p.Troubles {
		fmt.Fprintf(table, "%v\t%v\t%v\t%s\n", t.At.Seconds(), (t.At + t.Lasts).Seconds(), t, t.instruction())
	}
	table.Flush()
}

func (p *Plan) troublesAsFaults() (faults []Fault) {
	for _, t := range p.Troubles {
		faults = append(faults, Fault{Name: t.String(), At: t.At})
	}
	return faults
}
