package place

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// S3 says how to reach S3-compatible storage. There is no default server, and credentials are looked for nowhere else.
type S3 struct {
	Endpoint, Region            string
	KeyID, Secret, SessionToken string
	// patience is usualPatience unless it is set.
	patience patience
}

// S3FromEnvironment reads the variables that other S3 clients do.
func S3FromEnvironment(get func(string) string) S3 {
	return S3{
		Endpoint: cmp.Or(get("AWS_ENDPOINT_URL_S3"), get("AWS_ENDPOINT_URL")), Region: cmp.Or(get("AWS_REGION"), get("AWS_DEFAULT_REGION")),
		KeyID: get("AWS_ACCESS_KEY_ID"), Secret: get("AWS_SECRET_ACCESS_KEY"), SessionToken: get("AWS_SESSION_TOKEN"),
	}
}

// bucket has the objects whose names begin with a prefix.
type bucket struct {
	client       *minio.Core
	name, prefix string
	patience     patience
	partBytes    int
}

// connect sends nothing yet.
func (s S3) connect(address string) (*bucket, error) {
	name, prefix, _ := strings.Cut(address, "/")
	if name == "" {
		return nil, errors.New("an address in S3 must be like s3://BUCKET/NAME")
	}
	server, err := url.Parse(s.Endpoint)
	if err != nil || server.Host == "" || server.Scheme != "http" && server.Scheme != "https" || strings.Trim(server.Path, "/") != "" {
		return nil, errors.New("s3:// needs AWS_ENDPOINT_URL in the environment: the server's URL without a path, like https://s3.example.com")
	}
	if s.KeyID == "" || s.Secret == "" {
		return nil, errors.New("s3:// needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment")
	}
	secure, patience := server.Scheme == "https", cmp.Or(s.patience, usualPatience)
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(server.Host, &minio.Options{
		Creds: credentials.NewStaticV4(s.KeyID, s.Secret, s.SessionToken), Secure: secure, Region: s.Region,
		Transport: watchful{transport, patience.silence}, MaxRetries: 1,
	})
	return &bucket{client, name, prefix, patience, partBytes}, err
}

func (b *bucket) open(ctx context.Context, name string) (io.ReadCloser, error) {
	d := &download{bucket: b, ctx: ctx, key: b.prefix + name}
	return d, b.patience.insist(ctx, d.request)
}

// download reads an object, and goes on where it was if its connection breaks.
type download struct {
	*bucket
	ctx       context.Context
	key, etag string
	offset    int64
	// body is nil between two requests.
	body io.ReadCloser
}

func (d *download) request() error {
	var opts minio.GetObjectOptions
	if d.offset > 0 {
		opts.Set("Range", fmt.Sprintf("bytes=%d-", d.offset))
	}
	body, object, header, err := d.client.GetObject(d.ctx, d.name, d.key, opts)
	if err != nil {
		return err
	}
	if d.offset > 0 && (object.ETag != d.etag || !strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-", d.offset))) {
		body.Close()
		return fmt.Errorf("the download stalled or broke off after %d bytes, and the storage did not send the rest", d.offset)
	}
	d.body, d.etag = body, object.ETag
	return nil
}

func (d *download) Read(p []byte) (n int, err error) {
	var end error
	err = d.patience.insist(d.ctx, func() (err error) {
		if d.body == nil {
			if err := d.request(); err != nil {
				return err
			}
		}
		n, err = d.body.Read(p)
		if d.offset += int64(n); err == nil || err == io.EOF {
			end = err
			return nil
		}
		if d.Close(); n > 0 {
			return nil
		}
		return err
	})
	return n, cmp.Or(err, end)
}

func (d *download) Close() (err error) {
	if d.body != nil {
		err, d.body = d.body.Close(), nil
	}
	return err
}

// list allows for storage that cleans an object's key like a path, so that a//b is a/b, but not the prefix of a listing.
func (b *bucket) list(ctx context.Context, after string) ([]string, error) {
	clean := *b
	clean.prefix = strings.TrimLeft(path.Clean("/"+b.prefix)+"/", "/")
	names, err := b.listExactly(ctx, after)
	if err != nil || len(names) > 0 || clean.prefix == b.prefix {
		return names, err
	}
	if names, err = clean.listExactly(ctx, after); err == nil && len(names) > 0 {
		err = b.patience.insist(ctx, func() error {
			_, err := b.client.StatObject(ctx, b.name, b.prefix+names[0], minio.StatObjectOptions{})
			return err
		})
	}
	if answer, _ := errors.AsType[minio.ErrorResponse](err); answer.StatusCode == http.StatusNotFound || answer.StatusCode == http.StatusForbidden {
		return nil, nil // Here the clean prefix is another place.
	}
	return names, err
}

func (b *bucket) listExactly(ctx context.Context, after string) (names []string, err error) {
	opts := minio.ListObjectsOptions{Prefix: b.prefix}
	if after != "" {
		opts.StartAfter = b.prefix + after
	}
	for whole := false; !whole && err == nil; {
		err = b.patience.insist(ctx, func() error {
			from := opts
			for object := range b.client.ListObjectsIter(ctx, b.name, from) {
				if object.Err != nil && opts.StartAfter > from.StartAfter {
					return nil // It has made progress, so the rest gets patience of its own.
				} else if object.Err != nil {
					return object.Err
				}
				if !strings.HasSuffix(object.Key, "/") { // A page has its folders last, out of order.
					names, opts.StartAfter = append(names, strings.TrimPrefix(object.Key, b.prefix)), object.Key
				}
			}
			whole = true
			return ctx.Err()
		})
	}
	return names, err
}
