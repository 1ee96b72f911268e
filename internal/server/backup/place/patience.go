package place

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
)

// patience has the only two limits on S3. Neither ends a transfer that makes progress, however slowly.
type patience struct {
	// silence is how long a request may move no byte.
	silence time.Duration
	// failing is for how long a step is tried again, from its first failure.
	failing time.Duration
}

var usualPatience = patience{silence: time.Minute, failing: 2 * time.Minute}

// ErrExpired says that no request will succeed until the program is started with new credentials.
var ErrExpired = errors.New("the credentials have expired")

// insist repeats a step while its failure may pass.
func (p patience) insist(ctx context.Context, step func() error) error {
	var since time.Time
	for pause := p.failing / 1000; ; pause = min(2*pause, p.failing/30) {
		err, first := step(), since.IsZero()
		if err == nil || ctx.Err() != nil {
			return err
		} else if first {
			since = time.Now()
		}
		switch answer := minio.ToErrorResponse(err); {
		case answer.Code == "ExpiredToken" || answer.Code == "InvalidToken" || answer.Code == "TokenRefreshRequired":
			return fmt.Errorf("%w: %w", ErrExpired, err)
		case first && answer.Region != "" && (answer.StatusCode == http.StatusBadRequest || answer.StatusCode == http.StatusForbidden):
			// The client may have only now learnt the bucket's region.
		case !mayPass(err) || time.Since(since) >= p.failing:
			return err
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return err
		}
	}
}

// conflictCode says that another request for the name has overlapped this one. The parts of an upload are then gone.
const conflictCode = "ConditionalRequestConflict"

// S3 answers the completion of an upload with 200 before it knows the outcome, and puts any error in the body. Only finalCodes are sure to last.
var finalCodes = []string{"AccessDenied", "EntityTooLarge", "EntityTooSmall", "InvalidPart", "InvalidPartOrder", "NoSuchBucket", "NoSuchUpload", minio.PreconditionFailed}

func mayPass(err error) bool {
	switch answer := minio.ToErrorResponse(err); {
	case answer.Code == "RequestTimeout" || answer.Code == "InternalError" || answer.Code == "SlowDown":
		return true
	case answer.Code == conflictCode:
		return false
	case answer.StatusCode == http.StatusOK:
		return !slices.Contains(finalCodes, answer.Code)
	case answer.StatusCode == http.StatusRequestTimeout || answer.StatusCode == http.StatusConflict || answer.StatusCode == http.StatusTooManyRequests:
		return true
	case answer.StatusCode != 0:
		return answer.StatusCode >= http.StatusInternalServerError && answer.StatusCode != http.StatusNotImplemented
	}
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted || errors.Is(err, http.ErrSchemeMismatch) {
		return false
	}
	_, ofNetwork := errors.AsType[net.Error](err)
	return ofNetwork || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF)
}

// watchful ends a request once the storage has been silent for the limit.
type watchful struct {
	http.RoundTripper
	limit time.Duration
}

func (w watchful) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(r.Context())
	alarm := time.AfterFunc(w.limit, func() {
		cancel(fmt.Errorf("the storage has been silent for %v: %w", w.limit, os.ErrDeadlineExceeded))
	})
	if r = r.WithContext(ctx); r.Body != nil && r.Body != http.NoBody {
		r.Body, r.GetBody = sentBody{r.Body, alarm, w.limit}, nil
	}
	answer, err := w.RoundTripper.RoundTrip(r)
	if alarm.Stop(); err != nil {
		cancel(nil)
		return nil, err
	}
	answer.Body = awaitedBody{answer.Body, alarm, w.limit, cancel}
	return answer, nil
}

// sentBody is read only as fast as the storage takes it, so each read is a sign of life.
type sentBody struct {
	io.ReadCloser
	alarm *time.Timer
	limit time.Duration
}

func (b sentBody) Read(p []byte) (int, error) {
	b.alarm.Reset(b.limit)
	return b.ReadCloser.Read(p)
}

// awaitedBody counts only the time for which its reader waits.
type awaitedBody struct {
	body   io.ReadCloser
	alarm  *time.Timer
	limit  time.Duration
	cancel context.CancelCauseFunc
}

func (b awaitedBody) Read(p []byte) (int, error) {
	b.alarm.Reset(b.limit)
	defer b.alarm.Stop()
	return b.body.Read(p)
}

func (b awaitedBody) Close() error {
	defer b.cancel(nil)
	return b.body.Close()
}
