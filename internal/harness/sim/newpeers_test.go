package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/control"
	"tidewater/internal/server/status"
)

// East and central move to new machines while west is down. Its cluster file then lists them, but its disk does not.
func TestOldDiskRejoinsAfterItsPeersAreReplaced(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1))
		s.west.kill()
		s.west.away = true
		var heir *machine
		for site := range 2 {
			heir = s.addMachine(site)
			s.settings.Nodes = append(slices.Clip(s.settings.Nodes), heir.entry())
			heir.start()
			s.change(control.Add, heir, func(n *status.Node) bool { return n != nil && n.Up })
		}
		for _, leaver := range only(s.east, s.central) {
			s.remove(heir, leaver)
			leaver.away = true
		}
		s.runFor(5 * time.Second)
		s.commit(heir, credit(1))

		s.west.away = false
		s.west.start()
		s.within(time.Minute, "west serves", s.west.serving)
		s.awaitHealth(heir)
	}, coarse)
}
