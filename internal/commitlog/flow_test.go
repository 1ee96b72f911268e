package commitlog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/actor/actortest"
	"tidewater/internal/cluster"
)

// A slow link has seconds of answers on their way when a gap is found. Each used to have the whole
// window sent again, which stopped the leader for half a second.
func TestAGapOnASlowLinkIsRepairedOnce(t *testing.T) {
	const (
		step, delay, faultAt = 4 * time.Millisecond, 2 * time.Second, 5 * time.Second
		entries, entryBytes  = 4000, 4 << 10
	)
	for name, c := range map[string]struct {
		// passes is how often the leader may go back. trip gives a message's time on its way, or 0 if it is lost.
		passes uint64
		trip   func(sent time.Duration) time.Duration
	}{
		// Once for the probe, and once when the answers to what overtook show that none was needed.
		"some are overtaken": {2, func(sent time.Duration) time.Duration {
			if sent > faultAt && sent < faultAt+100*time.Millisecond {
				return delay + 70*time.Millisecond
			}
			return delay
		}},
		"some are lost, and then the repair": {2, func(sent time.Duration) time.Duration {
			if sent > faultAt && (sent-faultAt)%(2*delay) < 100*time.Millisecond && sent < faultAt+3*delay {
				return 0
			}
			return delay
		}},
	} {
		t.Run(name, func(t *testing.T) {
			voters := []cluster.Process{{Node: "leader"}, {Node: "slow"}, {Node: "near"}}
			var envs [3]*actortest.Env
			var replicas [3]*replica
			for place := range replicas {
				env, f := writeLog(t, vfs.NewMem(), 0)
				f.disk.SegmentBytes = 1 << 20
				envs[place], replicas[place] = env, &replica{env: env, files: f}
				replicas[place].start(voters, place)
			}
			leader, follower := replicas[0], replicas[1]
			arrivals := map[time.Duration][]*raftMessage{}
			total, burst, passes := 0, 0, uint64(0)
			for now := time.Duration(0); now < time.Minute; now += step {
				if now == faultAt {
					passes = leader.flows[0].pass
				}
				if now < entries*step {
					_ = leader.raft.Propose(append(testEntry(uint64(now)), make([]byte, entryBytes)...))
				}
				for _, m := range arrivals[now] {
					replicas[m.message.To-1].step(voters[m.message.From-1], m)
				}
				bytes := 0
				for place, env := range envs {
					env.Time += step
					replicas[place].replicate(env.Time)
					env.Settle()
					for _, out := range env.Take() {
						m, took := out.(*raftMessage), delay
						if m.message.To == 2 {
							bytes, took = bytes+len(m.message.Entries)*entryBytes, c.trip(now).Truncate(step)
						} else if place != 1 {
							took = step
						}
						arrivals[now+took] = append(arrivals[now+took], m)
					}
				}
				total, burst = total+bytes, max(burst, bytes)
			}
			if follower.files.next() != leader.files.next() || leader.replicated != leader.files.next()-1 {
				t.Errorf("of %d entries the follower has %d, and the leader knows of %d", leader.files.next()-1, follower.files.next()-1, leader.replicated)
			}
			if passes = leader.flows[0].pass - passes; passes > c.passes {
				t.Errorf("the leader went back %d times, want %d at most", passes, c.passes)
			}
			if log := entries * entryBytes; total > log*3/2 || burst > 256<<10 {
				t.Errorf("for a log of %d bytes it sent %d, and %d at once", log, total, burst)
			}
		})
	}
}
