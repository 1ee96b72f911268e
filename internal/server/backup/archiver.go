package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"tidewater/internal/server/admin"
	"tidewater/internal/server/backup/place"
)

const (
	// DefaultEvery is how much time one file of an archive covers, and so about how much the archive lags.
	DefaultEvery          = 5 * time.Second
	leastEvery, mostEvery = 2 * tailPause, time.Minute
	// uploadLimit is how long one file may take to store. The logs do not wait for an upload that hangs.
	uploadLimit = time.Minute
	// partingLimit is how long an archiver that is told to stop may take over its last file.
	partingLimit = 10 * time.Second
)

// archiver adds files to an archive. All that it knows is in their names, so it may be killed at any moment.
type archiver struct {
	folder *place.Folder
	// nodes are asked in turn: the first for as long as it answers.
	nodes []*admin.Client
	last  segment
	// content is the file that is being fetched, which gets its name only from its end.
	content bytes.Buffer

	log io.Writer
	// said is the last news of each node. One that keeps failing says nothing new, so only a change is logged.
	said map[*admin.Client]string
}

// Archive adds a file to an archive every so often. When ctx ends it adds a last one, with all that has been acknowledged by then.
func Archive(ctx context.Context, nodes []*admin.Client, folder *place.Folder, every time.Duration, log io.Writer) error {
	if every < leastEvery || every > mostEvery {
		return fmt.Errorf("a file may cover from %v to %v, and not %v", leastEvery, mostEvery, every)
	}
	found, err := openArchive(ctx, folder)
	if err != nil {
		return err
	}
	a := &archiver{folder: folder, nodes: nodes, last: found.last(), log: log, said: map[*admin.Client]string{}}
	if a.last.encrypted && !folder.Encrypts() {
		return fmt.Errorf("the archive in %s is encrypted; give --key-file, or another place", folder)
	}
	// The first file is short, so that whatever is wrong shows at once.
	for length := leastEvery; ctx.Err() == nil; length = every {
		if err := a.extend(ctx, length); err != nil && ctx.Err() == nil {
			return err
		}
	}
	parting, cancel := context.WithTimeout(context.WithoutCancel(ctx), partingLimit)
	defer cancel()
	if err := a.extend(parting, 0); err != nil {
		return fmt.Errorf("the last commits are not archived yet; start the archiver again soon: %w", err)
	}
	fmt.Fprintf(log, "The archive reaches %s.\n", moment(a.last.through))
	return nil
}

// extend adds one file, and keeps trying until ctx ends. One node's refusal is not final, since another may know better.
func (a *archiver) extend(ctx context.Context, length time.Duration) error {
	var refused error
	for failures := 1; ; failures++ {
		node := a.nodes[0]
		err := a.add(ctx, node, length)
		if err == nil {
			a.say(node, "archiving")
			// One that lags gives what it has, which may be all that is left of the cluster. But another may have more.
			if len(a.nodes) > 1 && !answers(ctx, node, "/readyz", tailStall) {
				a.turnToNext()
			}
			return nil
		}
		if ctx.Err() != nil {
			return err
		}
		if isFinal(err) {
			refused = err
		}
		if refused != nil && failures%len(a.nodes) == 0 {
			return refused
		}
		a.say(node, err.Error())
		a.turnToNext()
		time.Sleep(retryPause)
	}
}

func (a *archiver) turnToNext() { a.nodes = slices.Concat(a.nodes[1:], a.nodes[:1]) }

func (a *archiver) add(ctx context.Context, node *admin.Client, length time.Duration) error {
	var s segment
	a.content.Reset()
	err := download(ctx, node, tailRequest{a.last.history, a.last.through, length}.page(), tailStall, func(body io.Reader) (err error) {
		s, err = readSegment(io.TeeReader(body, &a.content), func(*chunk) error { return nil })
		return err
	})
	first := a.last == segment{}
	if err != nil {
		return fmt.Errorf("the next file was not fetched: %w", err)
	} else if !first && (s.after != a.last.through || s.history != a.last.history) {
		return fmt.Errorf("the node sent %s, which does not follow %s", s.name(), a.last.name())
	}
	s.encrypted = a.folder.Encrypts()
	uploading, cancel := context.WithTimeout(ctx, uploadLimit)
	defer cancel()
	// A file of that name has the same commits, whoever wrote it.
	if err := a.folder.File(s.name()).Write(uploading, a.content.Bytes()); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if a.last = s; first {
		fmt.Fprintf(a.log, "The archive has begun. A backup as of %s or later can be rolled forward.\n", moment(s.after))
	}
	noting, cancel := context.WithTimeout(ctx, tailStall)
	defer cancel()
	_ = node.Post(noting, markPage(archiveMark, s.history, s.through), nil) // It is only for the metrics, and the next file's will do.
	return nil
}

func (a *archiver) say(node *admin.Client, news string) {
	if a.said[node] != news {
		a.said[node] = news
		fmt.Fprintf(a.log, "%s %s: %s\n", time.Now().UTC().Format(time.RFC3339), node.Host(), news)
	}
}
