package poison

import "testing"

func TestStaleReferenceStaysSpoilt(t *testing.T) {
	stale := []byte("old")
	if next := append(Reuse(stale), "new"...); string(stale) != "\xdb\xdb\xdb" || string(next) != "new" {
		t.Errorf("under poison a stale reference reads %q, and the next user %q", stale, next)
	}
}

func TestMemoryIsUsedAgainWithoutPoison(t *testing.T) {
	defer Set(false)()
	buf := []byte("old")
	if Bytes(buf); string(buf) != "old" || &append(Reuse(buf), 'n')[0] != &buf[0] {
		t.Error("the buffer was spoilt, or not used again")
	}
}
