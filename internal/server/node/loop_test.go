package node

import (
	"testing"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// obeyed is a message that an obeyer can be sent.
type obeyed func()

func (obeyed) Fields(*wire.Codec) {}

func TestCoreThatIsAwakeSendsAnothersMessagesInOrder(t *testing.T) {
	m, arrived := startObeyers(t), make(chan int, 3)
	log, inTurn, release := m.loops[actor.CommitLog], make(chan struct{}), make(chan struct{})
	m.deliver(cluster.Process{}, actor.CommitLog, func() { close(inTurn); <-release })
	<-inTurn
	for number := range cap(arrived) {
		if !log.sendsAlong(m.board.Self.Node, actor.Gateway, obeyed(func() { arrived <- number })) {
			t.Error("a core that is in a turn has declined a message")
		}
	}
	close(release)
	for want := 0; want < cap(arrived) && !t.Failed(); want++ {
		if got := <-arrived; got != want {
			t.Errorf("message %d came in place %d", got, want)
		}
	}
}
