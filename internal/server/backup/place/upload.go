package place

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// An object of under wholeBytes is sent in one request. Some storage wants all parts of any other but its last to have one size.
	wholeBytes          = 8 << 20
	maxParts, partBytes = 10_000, 66 << 20
	// abortLimit bounds the removal of a failed upload's parts.
	abortLimit = 10 * time.Second
	// tokenHeader tells an upload whether an object is its own.
	tokenHeader = "X-Amz-Meta-Tidewater-Upload"
)

var (
	// ErrInDoubt says that the file may have been made, and is then whole.
	ErrInDoubt = errors.New("the storage may have the file")
	// ErrBeginAgain says that no file was made, and that all of it must be sent again.
	ErrBeginAgain = errors.New("the storage wants a new upload")
)

// upload makes one object. It sends the requests itself, since the client's own upload in parts drops If-None-Match from the last one,
// which is where S3 looks for it.
type upload struct {
	*bucket
	key, token string
	rival      rival
}

func (b *bucket) create(ctx context.Context, name string, content io.Reader, r rival) error {
	u := upload{bucket: b, key: b.prefix + name, token: rand.Text(), rival: r}
	if holder, err := u.holder(ctx); err != nil {
		return err
	} else if holder == another {
		return fs.ErrExist
	}
	var part bytes.Buffer
	if _, err := io.CopyN(&part, content, wholeBytes); err == nil {
		return u.inParts(ctx, &part, content)
	} else if err != io.EOF {
		return err
	}
	return u.finish(ctx, func(opts minio.PutObjectOptions) error {
		return u.put(ctx, part.Bytes(), opts)
	})
}

func (u upload) put(ctx context.Context, content []byte, opts minio.PutObjectOptions) error {
	opts.UserMetadata = u.metadata()
	_, err := u.client.PutObject(ctx, u.name, u.key, bytes.NewReader(content), int64(len(content)), checksum(content), "", opts)
	return err
}

func (u upload) metadata() map[string]string { return map[string]string{tokenHeader: u.token} }

func checksum(content []byte) string {
	sum := md5.Sum(content)
	return base64.StdEncoding.EncodeToString(sum[:])
}

// inParts is given the start of the first part, and the rest.
func (u upload) inParts(ctx context.Context, part *bytes.Buffer, rest io.Reader) (err error) {
	var id string
	err = u.patience.insist(ctx, func() (err error) {
		id, err = u.client.NewMultipartUpload(ctx, u.name, u.key, minio.PutObjectOptions{UserMetadata: u.metadata()})
		return err
	})
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortLimit)
			defer cancel()
			_ = u.client.AbortMultipartUpload(ctx, u.name, u.key, id) // The parts only take room.
		}
	}()
	if _, err := io.CopyN(part, rest, int64(u.partBytes-part.Len())); err != nil && err != io.EOF {
		return err
	}
	var sent []minio.CompletePart
	for next := new(bytes.Buffer); part.Len() > 0; part, next = next, part {
		if len(sent) == maxParts {
			return fmt.Errorf("an object may have %d GiB; back up to standard output, and split that", maxParts*partBytes>>30)
		}
		var stored minio.ObjectPart
		number, opts := len(sent)+1, minio.PutObjectPartOptions{Md5Base64: checksum(part.Bytes())}
		ahead := readAhead(next, rest, u.partBytes)
		err := u.patience.insist(ctx, func() (err error) {
			stored, err = u.client.PutObjectPart(ctx, u.name, u.key, id, number, ahead.pacedBy(part.Bytes()), int64(part.Len()), opts)
			return err
		})
		if err != nil {
			ahead.abandon()
			return err
		}
		if err := ahead.finish(); err != nil {
			return err
		}
		sent = append(sent, minio.CompletePart{PartNumber: number, ETag: stored.ETag})
	}
	return u.finish(ctx, func(opts minio.PutObjectOptions) error {
		_, err := u.client.CompleteMultipartUpload(ctx, u.name, u.key, id, sent, opts)
		return err
	})
}

// finish sends the request that gives the object its name, on condition that the name is free.
func (u upload) finish(ctx context.Context, send func(minio.PutObjectOptions) error) error {
	heeds, err := u.heedsConditions(ctx)
	if err != nil {
		return err
	} else if heeds {
		if err = u.giveName(ctx, send, ifFree()); !refusesConditions(err) {
			return err
		}
	}
	if u.rival == otherContent {
		release, err := u.claim(ctx)
		if err != nil {
			return err
		}
		defer release()
	}
	return u.giveName(ctx, send, minio.PutObjectOptions{})
}

// giveName sends that request once the name has been seen to be free, or cannot be seen.
func (u upload) giveName(ctx context.Context, send func(minio.PutObjectOptions) error, opts minio.PutObjectOptions) error {
	if before, err := u.holder(ctx); err != nil {
		return err
	} else if before == another {
		return fs.ErrExist
	}
	// A try that ends in no clear refusal may have stored the object.
	mayHaveStored := false
	err := u.patience.insist(ctx, func() error {
		err := send(opts)
		mayHaveStored = mayHaveStored || mayPass(err) || ctx.Err() != nil
		return err
	})
	if err == nil || refusesConditions(err) {
		return err
	} else if mayPass(err) || ctx.Err() != nil {
		return fmt.Errorf("%w: %w", ErrInDoubt, err)
	}
	switch after, _ := u.holder(ctx); {
	case after == thisUpload: // An earlier try succeeded, and its answer was lost.
		return nil
	case after == unknown && mayHaveStored:
		return fmt.Errorf("%w, since one of its answers was lost: %w", ErrInDoubt, err)
	case after != another && minio.ToErrorResponse(err).Code == conflictCode:
		return fmt.Errorf("%w: %w", ErrBeginAgain, err)
	case after == another || minio.ToErrorResponse(err).Code == minio.PreconditionFailed:
		return fs.ErrExist
	}
	return err
}

// holder says whose object has a name.
type holder int

const (
	// unknown is all that credentials can learn which may only write.
	unknown holder = iota
	nobody
	thisUpload
	another
)

func (u upload) holder(ctx context.Context) (holder, error) {
	var object minio.ObjectInfo
	err := u.patience.insist(ctx, func() (err error) {
		object, err = u.client.StatObject(ctx, u.name, u.key, minio.StatObjectOptions{})
		return err
	})
	switch status := minio.ToErrorResponse(err).StatusCode; {
	case err == nil && object.Metadata.Get(tokenHeader) == u.token:
		return thisUpload, nil
	case err == nil:
		return another, nil
	case status == http.StatusNotFound:
		return nobody, nil
	case status == http.StatusForbidden || status == http.StatusBadRequest: // This answer has no body. If writes fail too, theirs will say why.
		return unknown, nil
	}
	return unknown, err
}
