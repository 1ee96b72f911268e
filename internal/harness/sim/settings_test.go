package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/config"
	"tidewater/internal/base/keys"
	"tidewater/internal/server/status"
	"tidewater/internal/txn"
)

const shortNameAge = 5 * time.Second

func shortNames(s *shape) { s.settings.NameAge = shortNameAge }

func nameAge(age time.Duration) func(*config.Cluster) {
	return func(file *config.Cluster) { file.NameAge = age }
}

// restartWith changes a node's cluster file as the runbook says.
func (s *stage) restartWith(m *machine, edit func(*config.Cluster)) {
	m.kill()
	m.editFile = edit
	m.start()
	s.within(time.Minute, "the cluster is healthy again", func() bool { return m.serving() && m.report().Health == status.Healthy })
	s.runFor(time.Second)
}

func (s *stage) commitNamed(name string) {
	s.gets(s.submit(s.central, request{steps: []step{credit(1)}, Options: txn.Options{Name: name}}), "")
}

// work lets time pass under traffic, since stores forget only as they write, and gateways only when another name is written.
func (s *stage) work(d time.Duration) {
	for end := s.now + d; s.now < end; s.runFor(time.Second) {
		s.commitNamed(fmt.Sprint(s.now))
	}
}

// expectName looks at the name's row at each node. To ask for its outcome would write the row again.
func (s *stage) expectName(t *testing.T, name string, kept bool, at ...*machine) {
	for _, m := range at {
		var fate []byte
		err := s.converse(m, func(c *client) error {
			tx, err := c.session.Begin(t.Context(), txn.Options{})
			if err == nil {
				defer tx.Rollback()
				fate, err = tx.Get(keys.Append(nil, keys.NameTable, []byte(name)), txn.Unchecked)
			}
			return err
		})
		s.expect(err == nil && (fate != nil) == kept, "whether %s has the name %q is %t, but it read %v, %v", m, name, kept, fate, err)
	}
}

func (s *stage) expectNotes(m *machine, want ...string) {
	notes := m.report().Notes
	s.expect(len(notes) == len(want), "%s has %d notes, but it has %q", m, len(want), notes)
	for i := range min(len(notes), len(want)) {
		s.expect(strings.Contains(notes[i], want[i]), "%s notes %q, but it says %q", m, want[i], notes[i])
	}
}

// The only node with the longer name_age is cut off.
func TestLongestNameAgeHoldsWhileItsNodeIsAway(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commitNamed("forgotten")
		s.work(4 * shortNameAge)
		s.expectName(t, "forgotten", false, s.machines...)
		s.restartWith(s.west, nameAge(time.Hour))
		s.commitNamed("kept")
		s.expectNotes(s.east, "name_age. All nodes go by 1h0m0s, though east-1 has 5s and central-1 has 5s", "does not know the transactions from before")

		heal := s.isolate(s.west)
		s.runFor(5 * time.Second)
		s.work(4 * shortNameAge)
		s.expectName(t, "kept", true, s.east, s.central)
		s.expectNotes(s.east, "All nodes go by 1h0m0s", "lengthened")
		heal()
	}, shortNames)
}

func TestNameAgeIsChangedNodeByNode(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		// A name from before the change gets the longer life too.
		s.commitNamed("early")
		s.restartWith(s.east, nameAge(time.Hour))
		s.work(2 * 4 * shortNameAge)
		s.expectName(t, "early", true, s.machines...)
		s.restartWith(s.central, nameAge(time.Hour))
		s.restartWith(s.west, nameAge(time.Hour))
		s.expectNotes(s.west, "lengthened")

		for _, m := range s.machines {
			s.expectName(t, "early", true, s.machines...)
			s.restartWith(m, nameAge(shortNameAge))
			s.work(3 * shortNameAge)
		}
		s.expectName(t, "early", false, s.machines...)
		s.expectNotes(s.west)
	}, func(s *shape) { s.settings.NameAge = 4 * shortNameAge })
}

func TestEverySharedSettingTakesItsSaferValue(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.restartWith(s.west, func(file *config.Cluster) {
			file.Placement, file.Adjudicators, file.SecondCopies = "spread", 3, "everywhere"
			file.RepairAfter, file.HistoryAge, file.HistoryMiB = time.Second, 9*time.Hour, 4096
		})
		s.west.kill()
		s.runFor(5 * time.Second)
		var want []string
		for _, agreed := range [][2]string{
			{"placement", "auto"}, {"adjudicators", "1"}, {"second_copies", "everywhere"}, {"repair_after", "1s"}, {"history_age", "9h0m0s"}, {"history_mib", "4096"},
		} {
			want = append(want, fmt.Sprintf("on %s. All nodes go by %s,", agreed[0], agreed[1]))
		}
		s.expectNotes(s.east, want...)
		s.west.start()
	}, func(s *shape) { s.settings.SecondCopies, s.settings.RepairAfter = "home", time.Minute })
}

// One node would keep next to no history, and its site has no other.
func TestLongestHistoryIsKeptAtEverySite(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.restartWith(s.west, func(file *config.Cluster) { file.HistoryAge = time.Second })
		before := s.west.segmentFiles()
		s.work(time.Minute)
		after := s.west.segmentFiles()
		for _, file := range before {
			s.expect(slices.Contains(after, file), "west keeps every file of its logs")
		}
	}, smallFiles, func(s *shape) { s.settings.HistoryAge, s.tick = time.Hour, 20*ms })
}
