package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater/internal/server/admin"
	"tidewater/internal/server/backup/place"
)

const (
	// DefaultEvery is how much time one file of an archive covers, and so about how much the archive lags.
	DefaultEvery          = 5 * time.Second
	leastEvery, mostEvery = 2 * tailPause, time.Minute
	// partingLimit is how long an archiver that is told to stop may take over its last files.
	partingLimit = 15 * time.Second
	// So much may wait while the storage fails.
	maxWaitingBytes, maxWaitingFiles = 1 << 30, 1 << 14
)

// archiver adds files to an archive. All that it must remember is in their names, so it may be killed at any moment.
type archiver struct {
	folder *place.Folder
	log    *newsLog
	// waiting has the files that have been fetched and not yet stored, in order, and room counts their bytes.
	waiting chan fetched
	room    *semaphore.Weighted
	// anchor is that of the last file that was stored.
	anchor place.Anchor
}

// Archive adds a file to an archive every so often. When ctx ends it adds all that has been acknowledged by then.
func Archive(ctx context.Context, nodes []*admin.Client, folder *place.Folder, every time.Duration, log io.Writer) error {
	if every < leastEvery || every > mostEvery {
		return fmt.Errorf("a file may cover from %v to %v, and not %v", leastEvery, mostEvery, every)
	}
	last, err := findEnd(ctx, folder)
	if err != nil {
		return err
	}
	if last.encrypted && !folder.Encrypts() {
		return fmt.Errorf("the archive in %s is encrypted; give --key-file, or another place", folder)
	}
	working, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(partingLimit, stop) })()

	a := &archiver{
		folder: folder, log: &newsLog{out: log, said: map[string]string{}},
		waiting: make(chan fetched, maxWaitingFiles), room: semaphore.NewWeighted(maxWaitingBytes),
	}
	if last != (segment{}) {
		if a.anchor, err = folder.File(last.name()).Anchor(); err != nil {
			return err
		}
	}
	f := &fetcher{nodes: nodes, folder: folder, last: last, log: a.log, deliver: a.enqueue}
	fetchErr := make(chan error, 1)
	go func() {
		fetchErr <- f.run(working, ctx, every)
		close(a.waiting)
	}()
	err = a.storeAll(working)
	if stop(); err != nil {
		<-fetchErr
		return err
	} else if err := <-fetchErr; err != nil {
		return err
	}
	fmt.Fprintf(log, "The archive reaches %s.\n", moment(f.last.through))
	return nil
}

// HasEnded reports whether an error of Archive says that the cluster will never continue that archive.
func HasEnded(err error) bool {
	refusal, refused := errors.AsType[*admin.Refusal](err)
	return refused && refusal.Code == http.StatusConflict || errors.Is(err, errPiecesGone)
}

func (a *archiver) enqueue(ctx context.Context, file fetched) error {
	if err := a.room.Acquire(ctx, min(file.content.Size(), maxWaitingBytes)); err != nil {
		return err
	}
	select {
	case a.waiting <- file:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// storeAll goes in order, so the archive never has a gap. Only the first file is not tried again: its failure is most likely a slip of the operator's.
func (a *archiver) storeAll(ctx context.Context) error {
	first, marked := true, time.Time{}
	for file := range a.waiting {
		for err := a.store(ctx, file); err != nil; err = a.store(ctx, file) {
			if first || ctx.Err() != nil || errors.Is(err, place.ErrExpired) {
				return err
			}
			a.log.say(a.folder.String(), err.Error())
			time.Sleep(time.Second)
		}
		file.content.Discard()
		a.room.Release(min(file.content.Size(), maxWaitingBytes))
		if first = false; file.beginsArchive {
			a.log.say(a.folder.String(), fmt.Sprintf("The archive has begun. A backup as of %s or later can be rolled forward.", moment(file.after)))
		}
		a.log.say(a.folder.String(), "storing")
		// The node of a file that has waited may be gone, and a backlog must not wait for it each time.
		if len(a.waiting) == 0 || time.Since(marked) > mostEvery {
			markArchived(ctx, file)
			marked = time.Now()
		}
	}
	return nil
}

func markArchived(ctx context.Context, file fetched) {
	ctx, cancel := context.WithTimeout(ctx, tailStall)
	defer cancel()
	_ = file.from.Post(ctx, markPage(archiveMark, file.history, file.through), nil) // The next file's will do. Until then the logs keep more.
}

func (a *archiver) store(ctx context.Context, file fetched) error {
	file.encrypted = a.folder.Encrypts()
	if err := a.anchor.Check(); err != nil {
		return err
	}
	// A file of that name is of the same epoch, and so has the same commits, whoever wrote it.
	stored := a.folder.File(file.name())
	if err := stored.Store(ctx, file.content); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	anchor, err := stored.Anchor()
	if err = cmp.Or(err, a.anchor.Check()); err == nil { // The disk may have gone just before the write.
		a.anchor = anchor
	}
	return err
}

// newsLog logs only what has changed about a subject, since one that keeps failing says nothing new.
type newsLog struct {
	mu   sync.Mutex
	out  io.Writer
	said map[string]string
}

func (l *newsLog) say(subject, news string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.said[subject] != news {
		l.said[subject] = news
		fmt.Fprintf(l.out, "%s %s: %s\n", time.Now().UTC().Format(time.RFC3339), subject, news)
	}
}
