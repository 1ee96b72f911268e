package adjudicator

import (
	"tidewater/internal/base/cluster"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
)

// GiveAnswerKey must come before the first request or call of a stream, from format 12 on.
func GiveAnswerKey(s *transport.Stream, key commitlog.AnswerKey) { write(s, answerKeyRecord, &key) }

// answerKeys encrypts answers on their way into the log.
type answerKeys struct {
	byGateway map[cluster.Boot]*commitlog.AnswerCipher
	buffer    []byte
}

func (k *answerKeys) learn(gateway cluster.Boot, key commitlog.AnswerKey) {
	if k.byGateway == nil {
		k.byGateway = map[cluster.Boot]*commitlog.AnswerCipher{}
	}
	k.byGateway[gateway] = commitlog.NewAnswerCipher(key)
}

// encrypt gives a commit an answer that lasts until the next. A request that was sent in an older format has come with no key.
func (k *answerKeys) encrypt(c *commitlog.Commit) {
	if len(c.Answer) == 0 {
		return
	}
	if cipher := k.byGateway[c.Origin]; cipher != nil {
		k.buffer = cipher.Toggle(c, k.buffer[:0])
	}
}
