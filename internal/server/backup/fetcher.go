package backup

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/server/admin"
	"tidewater/internal/server/backup/place"
)

// fetcher gets the files of an archive from the cluster, one after another.
type fetcher struct {
	// nodes are asked in turn: the first for as long as it does well.
	nodes   []*admin.Client
	folder  *place.Folder
	last    segment
	log     *newsLog
	deliver func(context.Context, fetched) error
}

// fetched is a file that has been checked. It is a draft, since it gets its name only from its end.
type fetched struct {
	segment
	content       *place.Draft
	from          *admin.Client
	beginsArchive bool
}

// run fetches files until wanted ends, and then those with the commits that have been acknowledged.
func (f *fetcher) run(ctx, wanted context.Context, every time.Duration) error {
	following, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(wanted, stop)()
	// The first file is short, so that whatever is wrong shows at once.
	for length := leastEvery; following.Err() == nil; length = every {
		if err := f.next(following, length); err != nil && following.Err() == nil {
			return err
		}
	}
	if err := f.catchUp(ctx); err != nil {
		return fmt.Errorf("the last commits may not be archived yet; start the archiver again soon: %w", err)
	}
	return nil
}

func (f *fetcher) catchUp(ctx context.Context) error {
	// A cluster that cannot commit does not know its end, and still has this much.
	if err := f.next(ctx, 0); err != nil {
		return err
	}
	var end clock.Timestamp
	err := f.askAny(ctx, func(node *admin.Client) error {
		return download(ctx, node, "/archive/end", tailStall, func(body io.Reader) error {
			_, err := fmt.Fscan(body, &end)
			return err
		})
	})
	for err == nil && f.last.through < end {
		err = f.next(ctx, leastEvery)
	}
	return err
}

func (f *fetcher) next(ctx context.Context, length time.Duration) error {
	var file fetched
	err := f.askAny(ctx, func(node *admin.Client) (err error) {
		file, err = f.fetch(ctx, node, length)
		return err
	})
	if err == nil {
		err = f.deliver(ctx, file)
	}
	if err != nil {
		return err
	}
	// A node that lags gives what it has, which may be all that is left of the cluster. But another may have more.
	if f.last = file.segment; len(f.nodes) > 1 && !answers(ctx, file.from, "/readyz", tailStall) {
		f.turnToNext()
	}
	return nil
}

// askAny keeps trying until ctx ends. One node's refusal is final only once all have been asked, since another may know better.
func (f *fetcher) askAny(ctx context.Context, ask func(*admin.Client) error) error {
	var refused error
	for failures := 1; ; failures++ {
		node := f.nodes[0]
		err := ask(node)
		if err == nil {
			f.log.say(node.Host(), "fetching")
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		if isFinal(err) {
			refused = err
		}
		if refused != nil && failures%len(f.nodes) == 0 {
			return refused
		}
		f.log.say(node.Host(), err.Error())
		f.turnToNext()
		time.Sleep(retryPause)
	}
}

func (f *fetcher) turnToNext() { f.nodes = slices.Concat(f.nodes[1:], f.nodes[:1]) }

func (f *fetcher) fetch(ctx context.Context, node *admin.Client, length time.Duration) (fetched, error) {
	file := fetched{from: node, beginsArchive: f.last == segment{}}
	content, err := f.folder.Draft(func(out io.Writer) error {
		request := tailRequest{f.last.history, f.last.through, length, f.last.epoch, clock.Timestamp(time.Now().UnixNano())}
		return download(ctx, node, request.page(), tailStall, func(body io.Reader) (err error) {
			file.segment, err = readSegment(io.TeeReader(body, out), func(*chunk) error { return nil })
			if err == nil && !file.beginsArchive && (file.after != f.last.through || file.history != f.last.history || file.forksFrom(f.last)) {
				return fmt.Errorf("the node sent %s, which does not follow %s", file.name(), f.last.name())
			}
			return err
		})
	})
	if file.content = content; err != nil {
		return file, fmt.Errorf("the next file was not fetched: %w", err)
	}
	return file, nil
}
