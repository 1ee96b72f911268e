package transport

import (
	"maps"
	"slices"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/sched"
	"tidewater/internal/transport/datagram"
)

const (
	samplesPerSecond = 10
	samplesKept      = int(cluster.DeliveryWindow / time.Second * samplesPerSecond)
	// A link is lossy once two spells in a row are, so that one burst moves nothing.
	spell = 7 // samples
	// These are the shares of loss above which a detour is quicker. TCP waits a round trip for each loss.
	// Datagrams wait only once loss must be taken for a full link.
	connectionTolerance, datagramTolerance = 0.03, datagram.MaxNoise
	// Where telltaleLosses are to be expected, there is none only once in some thousand times.
	telltaleLosses = 8
)

// tally counts what has been sent.
type tally struct{ packets, lost, bytes, commitBytes int }

func (t *tally) add(u tally) {
	*t = tally{t.packets + u.packets, t.lost + u.lost, t.bytes + u.bytes, t.commitBytes + u.commitBytes}
}

func (t tally) since(u tally) tally {
	return tally{t.packets - u.packets, t.lost - u.lost, t.bytes - u.bytes, t.commitBytes - u.commitBytes}
}

// exceeds reports whether more than that share was lost. One packet alone proves nothing.
func (t tally) exceeds(share float64) bool {
	return t.lost > 1 && float64(t.lost) > share*float64(t.packets)
}

func (t tally) under(share float64) bool { return float64(t.lost) < share*float64(t.packets) }

// healed reports whether next to none were lost, of so many that a link which loses that share would have lost several.
func (t tally) healed(share float64) bool {
	return share*float64(t.packets) >= telltaleLosses && t.under(share/10)
}

// sample is what has been sent to a peer in a short time.
type sample struct {
	carrier cluster.Carrier
	// connecting says that one of the streams has yet to be heard.
	// delayed says that one of them, or the whole site, meets a long queue, and full that one has for some time.
	connecting, delayed, full, narrow bool
	queue                             time.Duration
	// hauling says that the stream for commits is working through a backlog.
	hauling bool
	// datagrams has the bytes of both carriers.
	datagrams, connection tally
}

func (s *sample) add(t sample) {
	s.carrier, s.narrow, s.queue = max(s.carrier, t.carrier), s.narrow || t.narrow, max(s.queue, t.queue)
	s.connecting, s.delayed, s.full = s.connecting || t.connecting, s.delayed || t.delayed, s.full || t.full
	s.hauling = s.hauling || t.hauling
	s.datagrams.add(t.datagrams)
	s.connection.add(t.connection)
}

// meter judges the way to one peer.
type meter struct {
	// samples is newest first.
	samples [samplesKept]tally
	lossy   bool
	// calm counts the samples since the link was last full.
	calm int
}

// note takes the next sample.
func (m *meter) note(s sample) cluster.Delivery {
	sent, tolerance := s.datagrams, datagramTolerance
	if s.carrier != cluster.Datagrams {
		sent.packets, sent.lost, tolerance = s.connection.packets, s.connection.lost, connectionTolerance
	}
	copy(m.samples[1:], m.samples[:])
	m.samples[0] = sent
	// A full link loses packets too, until its streams have slowed down. A detour would only fill another.
	if m.calm++; s.delayed || s.full {
		m.calm = 0
	}
	switch lasting := m.calm > 2*spell && m.sum(0, spell).exceeds(tolerance) && m.sum(spell, 2*spell).exceeds(tolerance); {
	case lasting && !m.lossy, m.lossy && m.sum(0, 2*spell).healed(tolerance) && !s.connecting:
		// The link has changed. What it did before would outweigh what it does now, and undo this.
		m.lossy = lasting
		clear(m.samples[2*spell:])
	case !lasting && m.sum(0, samplesKept).under(tolerance*3/4) && !s.connecting:
		// Every change of route reorders messages, so the way back is taken only when it is clearly good.
		m.lossy = false
	}
	all, second := m.sum(0, samplesKept), m.sum(0, samplesPerSecond)
	return cluster.Delivery{
		Carrier: s.carrier, Packets: all.packets, Lost: min(all.lost, all.packets), Rate: second.bytes, CommitRate: second.commitBytes,
		Lossy: m.lossy, Narrow: s.narrow, Full: s.full, Hauling: s.hauling, Queue: s.queue,
	}
}

func (m *meter) sum(from, to int) (total tally) {
	for _, sent := range m.samples[from:to] {
		total.add(sent)
	}
	return total
}

// measure keeps the board's Deliveries up to date.
func (m *Mesh) measure() {
	meters := map[cluster.NodeID]*meter{}
	for m.ctx.Err() == nil {
		m.sleep(sched.UntilTick(time.Second / samplesPerSecond))
		samples, deliveries := m.sampleLinks(), map[cluster.NodeID]cluster.Delivery{}
		maps.DeleteFunc(meters, func(peer cluster.NodeID, _ *meter) bool { return samples[peer] == nil })
		for peer, s := range samples {
			if meters[peer] == nil {
				meters[peer] = new(meter)
			}
			deliveries[peer] = meters[peer].note(*s)
		}
		m.opts.Board.Deliveries.Store(&deliveries)
	}
}

// sampleLinks returns what has been sent to each peer at another site, and tells their streams which must give way.
func (m *Mesh) sampleLinks() map[cluster.NodeID]*sample {
	m.mu.RLock()
	links := slices.Collect(maps.Values(m.links))
	m.mu.RUnlock()
	view := m.opts.Board.View.Load()
	samples, pressures := map[cluster.NodeID]*sample{}, pressureBySite(view)
	for _, l := range links {
		far := l.far.Load()
		if far == nil {
			continue
		}
		if samples[l.peer] == nil {
			samples[l.peer] = new(sample)
		}
		s, waits := far.sample(), canWait(view, l.peer, l.class)
		pressure := pressures[view.Epoch.SiteOf(l.peer)]
		pressure.Queueing = pressure.Queueing && waits
		far.GiveWay(pressure)
		if waits || l.class != Normal {
			s.narrow, s.queue = false, 0 // They are about commits.
		} else {
			s.datagrams.commitBytes = s.datagrams.bytes
		}
		s.delayed, s.hauling = s.delayed || pressure.Full, s.hauling && l.class == Normal
		samples[l.peer].add(s)
	}
	return samples
}
