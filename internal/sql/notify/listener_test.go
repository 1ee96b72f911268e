package notify

import (
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/quota"
)

func TestOneRoleCannotTakeAllOfANodesChannels(t *testing.T) {
	const room = 160
	h := NewHub()
	h.subscriptions = quota.NewPool(room)
	listenToAll := func(role string) (*Listener, pgerr.Code) {
		l := &Listener{hub: h, role: role, since: map[Channel]clock.Timestamp{}}
		h.listeners[l] = true
		for n := uint32(0); ; n++ {
			if _, err := l.subscribe(Channel{Database: n}); err != nil {
				return l, pgerr.From(err).Code
			}
		}
	}
	hostile, code := listenToAll("hostile")
	other, _ := listenToAll("other")
	if code != pgerr.Overloaded || len(other.since) == 0 {
		t.Errorf("the first role ended with %q, and another then got %d channels", code, len(other.since))
	}
	hostile.Close()
	if other.Close(); h.subscriptions.Used() != 0 {
		t.Errorf("%d channels were not given back", h.subscriptions.Used())
	}
}
