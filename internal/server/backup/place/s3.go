package place

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// An upload has at most 10,000 parts, and holds one in memory.
const partBytes, maxObjectBytes = 64 << 20, 10_000 * 64 << 20

// S3 says how to reach S3-compatible storage. There is no default server, and credentials are looked for nowhere else.
type S3 struct {
	Endpoint, Region            string
	KeyID, Secret, SessionToken string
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
	client       *minio.Client
	name, prefix string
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
	client, err := minio.New(server.Host, &minio.Options{
		Creds: credentials.NewStaticV4(s.KeyID, s.Secret, s.SessionToken), Secure: server.Scheme == "https", Region: s.Region,
	})
	return &bucket{client, name, prefix}, err
}

func (b *bucket) create(ctx context.Context, name string, content io.Reader, size int64) error {
	_, err := b.client.StatObject(ctx, b.name, b.prefix+name, minio.StatObjectOptions{})
	if err == nil {
		return fs.ErrExist
	}
	// Credentials that may only write are forbidden to ask.
	if status := minio.ToErrorResponse(err).StatusCode; status != http.StatusNotFound && status != http.StatusForbidden {
		return err
	}
	if size == unknownSize {
		content = &bounded{content, maxObjectBytes}
	}
	_, err = b.client.PutObject(ctx, b.name, b.prefix+name, content, size, minio.PutObjectOptions{PartSize: partBytes, SendContentMd5: true})
	return err
}

// bounded fails where the client would complete the upload without the rest.
type bounded struct {
	content io.Reader
	room    int64
}

func (b *bounded) Read(p []byte) (int, error) {
	n, err := b.content.Read(p)
	if b.room -= int64(n); b.room <= 0 {
		return 0, fmt.Errorf("an object may have %d GiB; back up to standard output, and split that", maxObjectBytes>>30)
	}
	return n, err
}

func (b *bucket) open(ctx context.Context, name string) (io.ReadCloser, error) {
	content, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	return content, err
}

func (b *bucket) list(ctx context.Context) (names []string, err error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix}) {
		if object.Err != nil {
			return nil, object.Err
		}
		names = append(names, strings.TrimPrefix(object.Key, b.prefix))
	}
	return names, ctx.Err()
}
