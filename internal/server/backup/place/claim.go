package place

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"

	"github.com/minio/minio-go/v7"
)

// Not all storage heeds If-None-Match, and some that does not says nothing. This file finds that out, and keeps two uploads to one name apart there.

// probeName is that of a tiny object, one in each folder of backups.
const probeName = "tidewater.probe"

var errMustLook = errors.New("the storage does not heed If-None-Match, or the credentials may not write " + probeName + " to test that; " +
	"allow them that, or to read, and to write the backup's name with .claim and .claimed")

func ifFree() (opts minio.PutObjectOptions) {
	opts.SetMatchETagExcept("*")
	return opts
}

func refusesConditions(err error) bool {
	answer := minio.ToErrorResponse(err)
	return answer.StatusCode == http.StatusNotImplemented || answer.Code == "NotImplemented"
}

// beside returns an upload of another object, with the same token.
func (u upload) beside(key string) upload {
	u.key = key
	return u
}

// putMark stores one byte, since the client would send an empty object in chunks, which some servers refuse.
func (u upload) putMark(ctx context.Context, opts minio.PutObjectOptions) error {
	return u.patience.insist(ctx, func() error { return u.put(ctx, []byte("\n"), opts) })
}

// heedsConditions makes one object twice. Only a refusal for the condition counts, unless there is no need to know.
func (u upload) heedsConditions(ctx context.Context) (bool, error) {
	if u.rival == sameContent {
		return true, nil
	}
	for range 2 {
		err := u.beside(u.prefix+probeName).putMark(ctx, ifFree())
		switch {
		case minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed:
			return true, nil
		case refusesConditions(err):
			return false, nil
		case mayPass(err) || ctx.Err() != nil || errors.Is(err, ErrExpired):
			return false, err
		}
	}
	return false, nil
}

// claim lets at most one of several uploads go on, by plain reads and writes: each signs, looks whether the door is shut, shuts it,
// and reads the signature again. Of two that both found the door open, the one that signed first then reads the other's.
func (u upload) claim(ctx context.Context) (release func(), err error) {
	if holder, err := u.holder(ctx); err != nil {
		return nil, err
	} else if holder == unknown {
		return nil, errMustLook
	}
	signature, door := u.beside(u.key+".claim"), u.beside(u.key+".claimed")
	lost := fmt.Errorf("%w, or another upload is taking its name (if none is, remove %s)", fs.ErrExist, door.key)
	for _, step := range [...]struct{ write, read upload }{{signature, door}, {door, signature}} {
		if err := step.write.putMark(ctx, minio.PutObjectOptions{}); err != nil {
			return nil, err
		}
		if holder, err := step.read.holder(ctx); err != nil {
			return nil, err
		} else if holder == another || holder == unknown {
			return nil, lost
		}
	}
	// Whoever comes through the door next finds the object, if it was made. The signature stays, so that no earlier rival finds it gone.
	return func() {
		_ = u.client.RemoveObject(ctx, u.name, door.key, minio.RemoveObjectOptions{}) // It only keeps the name from being used again.
	}, nil
}
