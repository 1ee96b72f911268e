package store

import (
	"cmp"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// holder returns the store to ask for a bucket: the nearest that has it and has not been tried, and
// in one site the first copy, whose rows are in its cache. Those that are late, lag or are about to stop come
// last but for those that are damaged. It returns nil if there is none.
//
// A store that is a little behind is still better than another site. So is a late one in a site that keeps second copies, unless it
// is sluggish: the other copy is then gone, so the remaining stores are busy, and each is late in turn.
func holder(board *cluster.Board, view *cluster.View, bucket keys.Bucket, at clock.Timestamp, tried []cluster.NodeID, late cluster.NodeID) *cluster.Peer {
	var second, fallback, damaged *cluster.Peer
	for i := range view.Peers {
		peer := &view.Peers[i]
		switch {
		case second != nil && peer.Site != second.Site:
			return second
		case !peer.Alive || slices.Contains(tried, peer.Node):
		case peer.Status.Store.Salvage.Has(bucket):
			damaged = cmp.Or(damaged, peer)
		case !peer.Status.Store.Complete.Has(bucket):
		case !prompt(board, peer, at) || peer.Node == late && (peer.Second.Empty() || peer.Sluggish):
			fallback = cmp.Or(fallback, peer)
		case peer.Node == late || !peer.Status.Ready:
			second = cmp.Or(second, peer)
		case peer.Second.Has(bucket):
			second = peer
		default:
			return peer
		}
	}
	return cmp.Or(second, fallback, damaged)
}

// holderFor is holder for a piece of a read, which may have a node to spare.
func (c *Client) holderFor(view *cluster.View, bucket keys.Bucket, p *piece) *cluster.Peer {
	at, late := p.read.At, c.Late()
	peer := holder(c.board, view, bucket, at, p.tried, late)
	if peer == nil || peer.Node != p.read.Spare || len(p.tried) > 0 {
		return peer
	}
	other := holder(c.board, view, bucket, at, []cluster.NodeID{peer.Node}, late)
	if other == nil || other.Site != peer.Site || other.Node == late || !other.Status.Ready || other.Status.Store.Salvage.Has(bucket) || !prompt(c.board, other, at) {
		return peer
	}
	return other
}

// alike returns the buckets that each store of a site, and of this node's, has just as it has one.
func alike(view *cluster.View, bucket keys.Bucket, site cluster.Site) keys.Set {
	buckets, own := keys.All, view.Self().Site
	for i := range view.Peers {
		peer := &view.Peers[i]
		if peer.Site != site && peer.Site != own {
			continue
		}
		for _, set := range [...]*keys.Set{&peer.Status.Store.Complete, &peer.Status.Store.Salvage, &peer.Second} {
			if set.Has(bucket) {
				buckets = buckets.Intersect(*set)
			} else {
				buckets = buckets.Without(*set)
			}
		}
	}
	return buckets
}

func prompt(board *cluster.Board, peer *cluster.Peer, at clock.Timestamp) bool {
	frontier := peer.Status.Store.Frontier
	if peer.Process == board.Self {
		// After a stall the frontier leaps, and a view from just before would send the waiting reads to another site.
		frontier = max(frontier, board.Store.Load().Frontier)
	}
	return !peer.Quiet && !peer.Status.Closing && at.Sub(frontier) < maxLag
}

// Near reports whether a read of a bucket is best had within this node's site. Any goroutine may call it.
func (c *Client) Near(view *cluster.View, bucket keys.Bucket, at clock.Timestamp) bool {
	peer := holder(c.board, view, bucket, at, nil, c.Late())
	return peer != nil && peer.Site == view.Self().Site
}

// scanHolder is holder for a scan, which would rather wait for a late store than cross a wide-area link. But
// it does not wait page after page for one that is slower than such a link, unless the pages are large.
func (c *Client) scanHolder(view *cluster.View, bucket keys.Bucket, p *piece) *cluster.Peer {
	if p.read.Program != nil {
		if peer := holderOnGoodDisk(c.board, view, bucket, p); peer != nil {
			return peer
		}
	}
	if peer := c.holderFor(view, bucket, p); peer == nil || peer.Site == view.Self().Site {
		return peer
	} else if late := c.probedStore(c.Late()); late != nil && late.usual > verySlowAnswer && (!p.read.Scan.Long() || p.read.Filter != nil) {
		return peer
	}
	return holder(c.board, view, bucket, p.read.At, p.tried, "")
}

// holderOnGoodDisk returns the store that is to make a summary in place of one whose disk is slow, or nil. A summary is small, so another site will do.
func holderOnGoodDisk(board *cluster.Board, view *cluster.View, bucket keys.Bucket, p *piece) *cluster.Peer {
	passed := slices.Clip(p.tried)
	peer := holder(board, view, bucket, p.read.At, passed, "")
	for peer != nil && peer.Status.SlowDisk {
		passed = append(passed, peer.Node)
		peer = holder(board, view, bucket, p.read.At, passed, "")
	}
	if peer == nil || len(passed) == len(p.tried) || peer.Status.Store.Damaged || !prompt(board, peer, p.read.At) {
		return nil
	}
	return peer
}
