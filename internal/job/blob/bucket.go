package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	defaultRegion  = "us-east-1"
	maxAttempts    = 5
	maxConnections = 64
)

// bucket passes every file through an unlinked temporary file. A request can then be repeated
// whatever its size, in constant memory, and a slow reader holds no connection.
type bucket struct {
	client *s3.Client
	name   string
	prefix string // Empty, or ends with a slash.
}

func openBucket(ctx context.Context, location string, timeout time.Duration) (Store, error) {
	parsed, err := url.Parse(location)
	if err != nil || parsed.Host == "" || parsed.User != nil {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "invalid object storage URL: expected s3://BUCKET/PREFIX, with credentials in the environment")
	}
	client, err := newS3Client(ctx, parsed.Query(), timeout)
	if err != nil {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "%s: %v", location, err)
	}
	store := &bucket{client: client, name: parsed.Host}
	if prefix := strings.Trim(parsed.Path, "/"); prefix != "" {
		store.prefix = prefix + "/"
	}
	return store, nil
}

func newS3Client(ctx context.Context, parameters url.Values, timeout time.Duration) (*s3.Client, error) {
	switches := map[string]bool{}
	for name := range parameters {
		var err error
		switch name {
		case "endpoint", "region":
		case "use_path_style", "use_instance_metadata":
			if switches[name], err = strconv.ParseBool(parameters.Get(name)); err != nil {
				return nil, fmt.Errorf("parameter %s is %q: expected true or false", name, parameters.Get(name))
			}
		default:
			return nil, fmt.Errorf("unknown parameter %q: expected endpoint, region, use_path_style or use_instance_metadata", name)
		}
	}
	// The instance metadata service is opt-in: off EC2, looking for it contacts an address that the
	// user never named, and delays the error about missing credentials.
	metadataState := imds.ClientDisabled
	if switches["use_instance_metadata"] {
		metadataState = imds.ClientDefaultEnableState
	}
	settings, err := config.LoadDefaultConfig(ctx,
		config.WithEC2IMDSClientEnableState(metadataState),
		config.WithHTTPClient(newHTTPClient(timeout)),
		config.WithRetryMaxAttempts(maxAttempts),
		// Many S3-compatible servers reject the SDK's optional checksums, and exports have their own.
		config.WithRequestChecksumCalculation(aws.RequestChecksumCalculationWhenRequired),
		config.WithResponseChecksumValidation(aws.ResponseChecksumValidationWhenRequired))
	if err != nil {
		return nil, err
	}
	if _, err := settings.Credentials.Retrieve(ctx); err != nil {
		return nil, fmt.Errorf("no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or add ?use_instance_metadata=true on EC2: %w", err)
	}
	return s3.NewFromConfig(settings, func(options *s3.Options) {
		options.Region = cmp.Or(parameters.Get("region"), options.Region, defaultRegion)
		if parameters.Has("endpoint") {
			options.BaseEndpoint = new(parameters.Get("endpoint"))
		}
		options.UsePathStyle = options.BaseEndpoint != nil
		if usePathStyle, ok := switches["use_path_style"]; ok {
			options.UsePathStyle = usePathStyle
		}
	}), nil
}

// newHTTPClient limits the time without progress, because a total limit would fail large files
// on slow links.
func newHTTPClient(timeout time.Duration) *awshttp.BuildableClient {
	return awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
		transport.MaxIdleConnsPerHost = maxConnections
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return idleTimeoutConn{conn, timeout}, nil
		}
	})
}

// idleTimeoutConn extends the deadline of both directions on every read and write.
type idleTimeoutConn struct {
	net.Conn
	timeout time.Duration
}

func (c idleTimeoutConn) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // Read reports a closed connection.
	return c.Conn.Read(buffer)
}

func (c idleTimeoutConn) Write(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // Write reports a closed connection.
	return c.Conn.Write(buffer)
}

func (b *bucket) String() string { return "s3://" + b.name + "/" + strings.TrimSuffix(b.prefix, "/") }

func (b *bucket) Lock() (io.Closer, error) { return nil, nil }

// wrapError names the object, and maps HTTP statuses to the errors of the Store contract.
func (b *bucket) wrapError(name string, err error) error {
	if err == nil {
		return nil
	}
	if response, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		switch response.HTTPStatusCode() {
		case http.StatusNotFound:
			err = fs.ErrNotExist
		case http.StatusPreconditionFailed, http.StatusConflict:
			err = fs.ErrExist
		}
	}
	return fmt.Errorf("s3://%s/%s%s: %w", b.name, b.prefix, name, err)
}

func (b *bucket) Open(ctx context.Context, name string) (io.ReadSeekCloser, error) {
	var err error
	for range maxAttempts { // The SDK repeats a failed request, but not a failed read of its body.
		var object *s3.GetObjectOutput
		if object, err = b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: new(b.prefix + name)}); err != nil {
			break
		}
		var file *os.File
		file, err = spool(object.Body)
		object.Body.Close()
		if err == nil {
			return file, nil
		}
	}
	return nil, b.wrapError(name, err)
}

func (b *bucket) List(ctx context.Context) (map[string]int64, error) {
	sizes := map[string]int64{}
	pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &b.prefix, Delimiter: new("/")})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, b.wrapError("", err)
		}
		for _, object := range page.Contents {
			if name := strings.TrimPrefix(aws.ToString(object.Key), b.prefix); name != "" {
				sizes[name] = aws.ToInt64(object.Size)
			}
		}
	}
	return sizes, nil
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: new(b.prefix + name)})
	return ignoreNotExist(b.wrapError(name, err))
}

func (b *bucket) Create(name string) (Writer, error) {
	file, err := createUnlinkedFile()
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
	body, err := w.getBody()
	if err != nil {
		return err
	}
	_, err = w.bucket.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket:      &w.bucket.name,
		Key:         new(w.bucket.prefix + w.name),
		Body:        body,
		IfNoneMatch: new("*"),
	})
	return w.bucket.wrapError(w.name, err)
}

// getBody returns the written bytes, in a form that the SDK can rewind and cannot close.
func (w *bucketWriter) getBody() (io.ReadSeeker, error) {
	size, err := w.Seek(0, io.SeekCurrent)
	return io.NewSectionReader(w.File, 0, size), err
}

func (w *bucketWriter) Abort() { w.Close() }

// spool copies source to a temporary file that disappears when it is closed, and rewinds it.
func spool(source io.Reader) (*os.File, error) {
	file, err := createUnlinkedFile()
	if err != nil {
		return nil, err
	}
	if _, err = io.Copy(file, source); err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func createUnlinkedFile() (*os.File, error) {
	file, err := os.CreateTemp("", ".telwick-*.tmp")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}
