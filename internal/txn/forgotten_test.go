package txn

import (
	"testing"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/staged"
)

// The reader has had the link, and its epoch is forgotten before it asks for the pieces.
func TestPiecesOfAForgottenEpochAreTrimmed(t *testing.T) {
	g, _, _ := askedHolder(t)
	large := (&pieceReader{g: g, ctx: t.Context()}).add(&staged.Link{ID: staged.NewID(1, 5, 0), Pieces: 1}, 10)
	g.board.View.Store(&cluster.View{Epoch: &cluster.Epoch{Number: 3, Start: 20}})
	if err := large.each(func([]keys.Write) error { return nil }); err == nil || pgerr.From(err).Code != pgerr.SnapshotTooOld {
		t.Errorf("got %v", err)
	}
}
