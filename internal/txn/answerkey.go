package txn

import (
	"crypto/rand"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
)

// answerKey is what the answers for this process are encrypted by in the log.
type answerKey struct {
	key    commitlog.AnswerKey
	cipher *commitlog.AnswerCipher
	// told says which of the epoch's adjudicators have been given it.
	told []bool
}

func drawAnswerKey() (key commitlog.AnswerKey) {
	rand.Read(key[:])
	return key
}

// UseAnswerKey replaces the secret key that the gateway has drawn. It may be called before the core runs.
func (g *Gateway) UseAnswerKey(key commitlog.AnswerKey) {
	g.answers.key, g.answers.cipher = key, commitlog.NewAnswerCipher(key)
}

// streamForRequests returns the stream to an adjudicator, which then has the key.
func (g *Gateway) streamForRequests(log cluster.LogID) *transport.Stream {
	if !g.answers.told[log] && g.epoch.ActiveFormat() >= wire.Format12 {
		g.answers.told[log] = true
		adjudicator.GiveAnswerKey(g.streams[log], g.answers.key)
	}
	return g.streams[log]
}

// decrypt gives the commits new memory for their answers, since the old is the log's.
func (k *answerKey) decrypt(commits []*commitlog.Commit) {
	size := 0
	for _, c := range commits {
		size += len(c.Answer)
	}
	buf := make([]byte, 0, size)
	for _, c := range commits {
		if c.Encrypted {
			buf = k.cipher.Toggle(c, buf)
		}
	}
}
