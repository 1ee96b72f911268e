package transport

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tidewater/internal/base/wire"
)

func cutIntoPieces(number uint64, data []byte) (all []*PreloadPiece) {
	for offset := 0; offset < len(data); offset += PieceBytes {
		all = append(all, &PreloadPiece{ID: PreloadID{Number: number}, Size: len(data), Offset: offset, Data: data[offset:min(offset+PieceBytes, len(data))]})
	}
	return all
}

func TestPreloadIsUsedOnlyOnceItIsWhole(t *testing.T) {
	data := make([]byte, 5*PieceBytes+7)
	rand.NewChaCha8([32]byte{}).Read(data)
	all := cutIntoPieces(1, data)
	var cache Preloads
	for _, c := range []struct{ piece, bytes int }{
		{2, 0}, {0, PieceBytes}, {5, PieceBytes}, {1, 2 * PieceBytes}, {0, 2 * PieceBytes}, {3, 2 * PieceBytes}, {2, 4 * PieceBytes},
	} {
		if got, completed := cache.Add(all[c.piece], 0); got != c.bytes || completed != nil || cache.Use(0, all[0].ID.Names) != nil {
			t.Fatalf("after piece %d it has %d bytes, and not %d, or is in use", c.piece, got, c.bytes)
		}
	}
	if got, completed := cache.Add(all[4], 0); got != len(data) || completed == nil || !bytes.Equal(completed.Data, data) {
		t.Fatalf("with all pieces it has %d bytes, or the wrong ones", got)
	}
	if got, completed := cache.Add(all[5], 0); got != len(data) || completed != nil {
		t.Errorf("a second copy of a piece gives %d bytes, or completes it again", got)
	}
	if cache.Use(0, all[0].ID.Names) == nil {
		t.Error("it cannot be used")
	}
	if cache.Expire(usedLife + 1); !cache.Empty() {
		t.Error("it is kept long after its use")
	}
}

func TestPreloadsAreBounded(t *testing.T) {
	var cache Preloads
	data := make([]byte, maxPreloadBytes/64)
	for number := range uint64(100) {
		cache.Keep(&Preload{PreloadID{Number: number}, data}, 0)
	}
	if len(cache.kept) != 64 || cache.kept[63].ID.Number != 99 {
		t.Errorf("%d are kept", len(cache.kept))
	}
}

func TestMessagesOvertakeAPreload(t *testing.T) {
	l := new(link)
	all := cutIntoPieces(1, make([]byte, 32<<20))
	for _, piece := range all {
		l.push(&Envelope{Format: wire.Format9, Message: piece})
	}
	for n := range all {
		l.push(&Envelope{Format: wire.Format9, Message: &Packet{Seq: uint64(n)}})
		batch := l.take(nil, nil)
		var first, second Envelope
		in := frameReader{from: bytes.NewReader(batch)}
		if in.read(maxFrame, &first) != nil || in.read(maxFrame, &second) != nil || len(batch) > 2*PieceBytes {
			t.Fatalf("write %d has %d bytes, or too few messages", n, len(batch))
		}
		if first.Message.(*Packet).Seq != uint64(n) || second.Message.(*PreloadPiece).Offset != n*PieceBytes {
			t.Fatalf("write %d has the wrong messages", n)
		}
	}
}
