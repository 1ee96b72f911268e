package transport

import (
	"time"

	"tidewater/internal/cluster"
)

const (
	samplesPerSecond = 4
	samplesKept      = int(cluster.DeliveryWindow / time.Second * samplesPerSecond)
	// A link is lossy once two spells in a row are, so that one burst moves nothing.
	spell = 3 // samples
	// TCP waits a round trip for each loss. Above this share, it waits for longer than a detour takes.
	connectionTolerance = 0.03
)

// tally counts what has been sent.
type tally struct{ packets, lost, bytes int }

func (t *tally) add(u tally) {
	t.packets, t.lost, t.bytes = t.packets+u.packets, t.lost+u.lost, t.bytes+u.bytes
}

func (t tally) since(u tally) tally {
	return tally{t.packets - u.packets, t.lost - u.lost, t.bytes - u.bytes}
}

// exceeds reports whether more than that share was lost. One packet alone proves nothing.
func (t tally) exceeds(share float64) bool {
	return t.lost > 1 && float64(t.lost) > share*float64(t.packets)
}

// meter judges the way to one peer.
type meter struct {
	// samples is newest first.
	samples [samplesKept]tally
	lossy   bool
}

// note takes what has been sent since the last sample, by a transport that makes up for loss up to tolerance.
func (m *meter) note(sample tally, tolerance float64) cluster.Delivery {
	copy(m.samples[1:], m.samples[:])
	m.samples[0] = sample
	all := m.sum(0, samplesKept)
	if m.sum(0, spell).exceeds(tolerance) && m.sum(spell, 2*spell).exceeds(tolerance) {
		m.lossy = true
	} else if float64(all.lost) < tolerance/2*float64(all.packets) {
		// Every change of route reorders messages, so the way back is taken only when it is clearly good.
		m.lossy = false
	}
	return cluster.Delivery{Packets: all.packets, Lost: min(all.lost, all.packets), Rate: m.sum(0, samplesPerSecond).bytes, Lossy: m.lossy}
}

func (m *meter) sum(from, to int) (total tally) {
	for _, sample := range m.samples[from:to] {
		total.add(sample)
	}
	return total
}

// measure keeps the board's Deliveries up to date.
func (m *Mesh) measure() {
	meters := map[cluster.NodeID]*meter{}
	for m.ctx.Err() == nil {
		m.sleep(time.Second / samplesPerSecond)
		samples := map[cluster.NodeID]tally{}
		m.mu.RLock()
		for id, l := range m.links {
			if b := l.bundle.Load(); b != nil {
				sample := samples[id.peer]
				sample.add(b.sample())
				samples[id.peer] = sample
			}
		}
		m.mu.RUnlock()
		deliveries := map[cluster.NodeID]cluster.Delivery{}
		for peer, sample := range samples {
			if meters[peer] == nil {
				meters[peer] = new(meter)
			}
			deliveries[peer] = meters[peer].note(sample, connectionTolerance)
		}
		m.opts.Board.Deliveries.Store(&deliveries)
	}
}
