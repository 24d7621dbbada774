package blob

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// unversionedID is the version ID of an object in a bucket whose versioning is suspended.
const unversionedID = "null"

// bucket passes every file through an unlinked temporary file. A request can then be repeated
// whatever its size, in constant memory, and a slow reader holds no connection.
type bucket struct {
	client  *s3.Client
	retrier *retrier
	name    string
	prefix  string // Empty, or ends with a slash.
	// isVersioned is set by a response that has a version ID.
	isVersioned atomic.Bool
}

func openBucket(ctx context.Context, location bucketURL, timeout time.Duration) (Store, error) {
	client, retrier, err := newS3Client(ctx, location, timeout)
	if err != nil {
		return nil, fmt.Errorf("s3://%s/%s: %w", location.name, location.prefix, err)
	}
	return &bucket{client: client, retrier: retrier, name: location.name, prefix: location.prefix}, nil
}

func (b *bucket) String() string { return "s3://" + b.name + "/" + strings.TrimSuffix(b.prefix, "/") }

func (b *bucket) Lock() (io.Closer, error) { return nil, nil }

func (b *bucket) KeepsDeletedFiles() bool { return b.isVersioned.Load() }

func (b *bucket) getKey(name string) *string { return new(b.prefix + name) }

// sendRequest retries attempt, and names the object in its error.
func sendRequest[Output any](ctx context.Context, b *bucket, name string, attempt func() (Output, error)) (output Output, err error) {
	err = b.retrier.run(ctx, func() (err error) {
		output, err = attempt()
		return err
	})
	if err != nil {
		err = fmt.Errorf("s3://%s/%s%s: %w", b.name, b.prefix, name, err)
	}
	return output, err
}

func (b *bucket) Open(ctx context.Context, name string) (io.ReadSeekCloser, error) {
	file, err := CreateUnlinkedFile()
	if err != nil {
		return nil, err
	}
	var size int64
	_, err = sendRequest(ctx, b, name, func() (int64, error) {
		endOffset, err := b.downloadFrom(ctx, name, size, file)
		if err != nil && endOffset > size {
			size, err = endOffset, progressError{err}
		}
		return endOffset, err
	})
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// downloadFrom copies the bytes of an object from offset to the same offsets of file.
func (b *bucket) downloadFrom(ctx context.Context, name string, offset int64, file io.WriterAt) (endOffset int64, err error) {
	request := &s3.GetObjectInput{Bucket: &b.name, Key: b.getKey(name)}
	if offset > 0 {
		offset-- // A range that starts at the object's end is an error.
		request.Range = new(fmt.Sprintf("bytes=%d-", offset))
	}
	object, err := b.client.GetObject(ctx, request)
	if classifyError(err) == classUnconfirmedAbsence {
		err = b.confirmAbsence(ctx, name)
	}
	if err != nil {
		return 0, err
	}
	defer object.Body.Close()
	if object.ContentRange == nil { // A server may ignore the range.
		offset = 0
	}
	size, err := io.Copy(io.NewOffsetWriter(file, offset), object.Body)
	return offset + size, err
}

func (b *bucket) List(ctx context.Context) (map[string]int64, error) { return b.ListPrefix(ctx, "") }

func (b *bucket) ListPrefix(ctx context.Context, prefix string) (map[string]int64, error) {
	sizes, _, err := b.listEntries(ctx, prefix)
	return sizes, err
}

// listEntries returns the objects and the child prefixes whose names start with prefix.
func (b *bucket) listEntries(ctx context.Context, prefix string) (sizes map[string]int64, childNames []string, err error) {
	sizes = map[string]int64{}
	err = b.visitListing(ctx, prefix, func(page *s3.ListObjectsV2Output) {
		for _, object := range page.Contents {
			if name := strings.TrimPrefix(aws.ToString(object.Key), b.prefix); name != "" {
				sizes[name] = aws.ToInt64(object.Size)
			}
		}
		for _, common := range page.CommonPrefixes {
			childNames = append(childNames, strings.TrimSuffix(strings.TrimPrefix(aws.ToString(common.Prefix), b.prefix), "/"))
		}
	})
	if err != nil {
		return nil, nil, err
	}
	return sizes, childNames, nil
}

func (b *bucket) visitListing(ctx context.Context, prefix string, visit func(*s3.ListObjectsV2Output)) error {
	request := &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: b.getKey(prefix), Delimiter: new("/")}
	for {
		page, err := sendRequest(ctx, b, "", func() (*s3.ListObjectsV2Output, error) { return b.fetchListingPage(ctx, request) })
		if err != nil {
			return err
		}
		visit(page)
		if !aws.ToBool(page.IsTruncated) {
			return nil
		}
		request.ContinuationToken = page.NextContinuationToken
	}
}

// fetchListingPage rejects a response without a root element, which the SDK takes for an empty listing, and one that cannot be continued.
func (b *bucket) fetchListingPage(ctx context.Context, request *s3.ListObjectsV2Input) (*s3.ListObjectsV2Output, error) {
	var body bytes.Buffer
	page, err := b.client.ListObjectsV2(ctx, request, copyResponseBody(&body))
	if classifyError(err) == classUnconfirmedAbsence {
		return nil, fmt.Errorf("status 404 for a listing, without the error code NoSuchBucket; check the endpoint: %s", err.Error())
	}
	if err != nil {
		return nil, err
	}
	if page.IsTruncated == nil && page.Name == nil && !bytes.Contains(body.Bytes(), []byte("ListBucketResult")) {
		return nil, errors.New("the response to a listing has no ListBucketResult")
	}
	token := aws.ToString(page.NextContinuationToken)
	if page.IsTruncated == nil {
		page.IsTruncated = new(token != "")
	}
	if *page.IsTruncated && (token == "" || token == aws.ToString(request.ContinuationToken)) {
		return nil, errors.New("the listing has IsTruncated, but no new NextContinuationToken")
	}
	return page, nil
}

// copyResponseBody makes a request copy what the SDK reads of its last response to body.
func copyResponseBody(body *bytes.Buffer) func(*s3.Options) {
	return func(options *s3.Options) {
		client := options.HTTPClient
		options.HTTPClient = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
			response, err := client.Do(request)
			if err == nil {
				body.Reset()
				response.Body = struct {
					io.Reader
					io.Closer
				}{io.TeeReader(response.Body, body), response.Body}
			}
			return response, err
		})
	}
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	_, err := sendRequest(ctx, b, name, func() (*s3.DeleteObjectOutput, error) {
		output, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: b.getKey(name)})
		if classifyError(err) == classUnconfirmedAbsence {
			err = b.confirmAbsence(ctx, name)
		}
		return output, err
	})
	return ignoreNotExist(err)
}

// confirmAbsence follows a 404 that may be a gateway's. It returns errAbsenceConfirmed if a listing lacks name, and otherwise a temporary error.
func (b *bucket) confirmAbsence(ctx context.Context, name string) error {
	page, err := b.fetchListingPage(ctx, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: b.getKey(name)})
	if err != nil {
		return fmt.Errorf("status 404 without the error code NoSuchKey, and the listing failed: %s", err.Error())
	}
	// Not every server lists keys in order.
	for _, object := range page.Contents {
		if aws.ToString(object.Key) == *b.getKey(name) {
			return errors.New("status 404 for an object that is still listed")
		}
	}
	return errAbsenceConfirmed
}

func (b *bucket) Create(name string) (Writer, error) {
	file, err := CreateUnlinkedFile()
	if err != nil {
		return nil, err
	}
	return &bucketWriter{File: file, bucket: b, name: name}, nil
}

type bucketWriter struct {
	*os.File
	bucket *bucket
	name   string
}

func (w *bucketWriter) Commit(ctx context.Context) error {
	defer w.Close()
	body, err := w.finishBody()
	if err != nil {
		return err
	}
	b := w.bucket
	output, err := sendRequest(ctx, b, w.name, func() (*s3.PutObjectOutput, error) {
		return b.client.PutObject(ctx, &s3.PutObjectInput{Bucket: &b.name, Key: b.getKey(w.name),
			Body: body.newReader(), ContentMD5: &body.md5, IfNoneMatch: new("*")})
	})
	if err == nil && output.VersionId != nil && *output.VersionId != unversionedID {
		b.isVersioned.Store(true)
	}
	return err
}

// requestBody is the content of an upload.
type requestBody struct {
	file *os.File
	size int64
	// md5 is the Content-MD5 header, without which a bucket with Object Lock refuses an upload.
	md5 string
}

// newReader returns the content in a form that the SDK can rewind and cannot close. Each attempt
// needs its own, because the transport may still read the body of a failed one.
func (b requestBody) newReader() io.ReadSeeker { return io.NewSectionReader(b.file, 0, b.size) }

func (w *bucketWriter) finishBody() (requestBody, error) {
	digest := md5.New()
	size, err := io.Copy(digest, io.NewSectionReader(w.File, 0, math.MaxInt64))
	return requestBody{file: w.File, size: size, md5: base64.StdEncoding.EncodeToString(digest.Sum(nil))}, err
}

func (w *bucketWriter) Abort() { w.Close() }

// CreateUnlinkedFile returns a file in TMPDIR that ends with the process. Its error wraps no other, because
// fs.ErrNotExist and fs.ErrExist from a Store describe the stored file.
func CreateUnlinkedFile() (*os.File, error) {
	file, err := os.CreateTemp("", ".telwick-*.tmp")
	if err == nil {
		if err = os.Remove(file.Name()); err == nil {
			return file, nil
		}
		file.Close()
	}
	return nil, fmt.Errorf("create a temporary file in TMPDIR (%s): %s", os.TempDir(), err.Error())
}
