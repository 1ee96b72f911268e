package pgwire_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestFirstRequestTakesAnotherConnectionsRoute(t *testing.T) {
	n := startCalling(t, nil)
	connectPrepared(t, n).untilLooped(n, payOne)
	before := n.db.StartedCalls()
	// A request that comes before its connection has been lent goes through the session.
	eventually(t, "a loop serves a connection's first request", func() bool {
		c := connect(t, n.url)
		defer c.conn.Close()
		c.raw(prepareAll)
		connect(t, n.url).conn.Close()
		c.raw(payOne)
		return n.db.StartedCalls() > before
	})
}

// Connections come and go, with other roles and settings, and with other statements under the same names.
func TestSharedRoutesReplyAsTheSessionDoes(t *testing.T) { compareSharedRoutes(t, otherRequests) }

func TestSharedRoutesFollowWhatNamesMean(t *testing.T) {
	compareSharedRoutes(t, []string{
		"CREATE SCHEMA other; GRANT USAGE ON SCHEMA other TO public; CREATE TABLE other.t (LIKE public.t INCLUDING ALL); INSERT INTO other.t VALUES (1, 500)",
		"DROP SCHEMA other CASCADE", "SET search_path = other, public", "SET search_path = other, public",
		"CREATE TEMPORARY TABLE t (LIKE public.t INCLUDING INDEXES); INSERT INTO t VALUES (2, 900)", "DISCARD TEMP", "DISCARD ALL|" + prepareAll,
		"SET ROLE clerk", "SET ROLE clerk", "REVOKE ALL ON public.t FROM clerk; DROP ROLE clerk", "CREATE ROLE clerk", "GRANT ALL ON public.t TO clerk",
		"REVOKE EXECUTE ON FUNCTION pay FROM public", "GRANT EXECUTE ON FUNCTION pay TO public", "RESET ALL; RESET ROLE", prepareAll, prepareAll,
	})
}

func compareSharedRoutes(t *testing.T, otherRequests []string) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			n, plain := startCalling(t, nil), start(t, true, withoutLoop)
			connectPrepared(t, n)
			connectPrepared(t, plain)
			var pairs [4]struct{ looped, attempted *client }
			var history []string
			send := func(i int, text string) {
				history = append(history[max(len(history)-30, 0):], fmt.Sprint(i, ": ", text))
				if got, want := pairs[i].looped.raw(text), pairs[i].attempted.raw(text); !bytes.Equal(got, want) {
					t.Fatalf("%s\ngave %q\nwant %q", strings.Join(history, "\n"), got, want)
				}
			}
			random := rand.New(rand.NewPCG(seed, 1))
			for range 2000 {
				switch i := random.IntN(len(pairs)); {
				case pairs[i].looped == nil || random.IntN(25) == 0:
					pairs[i].looped, pairs[i].attempted = connect(t, n.url), connect(t, plain.url)
					send(i, drawRequest(random, otherRequests)+"|ROLLBACK|"+prepareAll)
				case random.IntN(6) == 0:
					send(i, drawRequest(random, otherRequests)+"|ROLLBACK") // An open transaction would keep the others waiting.
				default:
					send(i, drawRequest(random, repeatedRequests))
				}
			}
			if n.db.StartedCalls() == 0 {
				t.Fatal("no request was served by a loop")
			}
		})
	}
}
