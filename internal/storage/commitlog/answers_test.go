package commitlog

import (
	"bytes"
	"testing"
)

func TestNoTwoBlocksOfAnswersAreEncryptedAlike(t *testing.T) {
	seen, plain := map[string]bool{}, make([]byte, 70)
	for _, key := range []AnswerKey{{1}, {15: 1}} {
		for _, c := range []Commit{{Timestamp: 1, Request: 1}, {Timestamp: 1, Request: 2}, {Timestamp: 2, Request: 1}} {
			c.Answer = plain
			NewAnswerCipher(key).Toggle(&c, []byte("earlier"))
			for at := 0; at < len(plain); at += 16 {
				block := string(c.Answer[at : at+6])
				if seen[block] || !c.Encrypted {
					t.Errorf("byte %d of %+v begins a block that was seen before", at, c)
				}
				seen[block] = true
			}
			if NewAnswerCipher(key).Toggle(&c, nil); c.Encrypted || !bytes.Equal(c.Answer, make([]byte, len(plain))) {
				t.Errorf("it is decrypted to %+v", c)
			}
		}
	}
}

func BenchmarkAnswerCipher(b *testing.B) {
	a, answer, buf := NewAnswerCipher(AnswerKey{1}), make([]byte, 20), make([]byte, 0, 20)
	for b.Loop() {
		a.Toggle(&Commit{Answer: answer}, buf)
	}
}
