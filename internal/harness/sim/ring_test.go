package sim

import (
	"testing"
	"time"
)

// Each link is down one way, so that each site reaches one other only through the third.
func TestCommitsGoOnInARingOfCuts(t *testing.T) {
	t.Parallel()
	for _, step := range []int{1, 2} {
		script(t, func(s *stage) {
			var heals []func()
			for site := range 3 {
				heals = append(heals, s.hinder(hindrance{from: s.site(site), to: s.site((site + step) % 3), loss: 1}))
			}
			for range 5 {
				s.runFor(3 * time.Second)
				for _, m := range only(s.east, s.central, s.west) {
					s.commit(m, credit(1))
				}
			}
			s.site(2)[0].kill()
			s.runFor(3 * time.Second)
			for _, m := range only(s.east, s.central, s.site(2)[1]) {
				s.commit(m, credit(1))
			}
			s.west.start()
			for _, heal := range heals {
				heal()
			}
		}, threeNodes, coarse)
	}
}

// Whether a node finds its relay before it gives up its peers depends on where between two pings the ring closes.
func TestRingOfCutsIsGoneAroundWheneverItCloses(t *testing.T) {
	t.Parallel()
	for phase := range 5 {
		for _, step := range []int{1, 2} {
			script(t, func(s *stage) {
				s.runFor(time.Duration(phase) * 20 * ms)
				for site := range 3 {
					defer s.hinder(hindrance{from: s.site(site), to: s.site((site + step) % 3), loss: 1})()
				}
				s.runFor(2 * time.Second)
				s.within(5*time.Second, "all serve", s.allServe)
			}, threeNodes, coarse)
		}
	}
}
