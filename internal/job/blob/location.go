package blob

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// ambiguousPath matches a valid path that was probably meant as something else: a mistyped URL,
// HOST:/PATH, a home directory that no shell expanded, or a standard stream.
var ambiguousPath = regexp.MustCompile(`(?i)^([^/]*:/|(s3a?|gs|file|https?|telwick)(:|//)|~(/|$)|-$)|://`)

// IsURL reports whether location is a URL rather than a path.
func IsURL(location string) bool { return strings.Contains(location, "://") }

// CheckPath returns an INVALID_ARGUMENT error unless path clearly names a local file or directory.
func CheckPath(path string) error {
	if strings.TrimSpace(path) == "" {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the path is empty")
	}
	if ambiguousPath.MatchString(path) {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "%q does not look like a local path; if it is one, start it with ./", path)
	}
	return nil
}

// Open returns the store at location: a path, file:///PATH or s3://BUCKET/PREFIX. A request to
// object storage is retried until it has made no progress for timeout.
func Open(ctx context.Context, location string, timeout time.Duration) (Store, error) {
	if strings.HasPrefix(location, "s3://") {
		parsed, err := parseBucketURL(location)
		if err != nil {
			return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "invalid object storage URL: %v", err)
		}
		return openBucket(ctx, parsed, timeout)
	}
	if path := strings.TrimPrefix(location, "file://"); filepath.IsAbs(path) {
		location = path
	}
	if err := CheckPath(location); err != nil {
		return nil, fmt.Errorf("expected a directory or s3://BUCKET/PREFIX: %w", err)
	}
	return openDirectory(location)
}

// bucketURL holds every part of an s3:// URL.
type bucketURL struct {
	name                string
	prefix              string // Empty, or ends with a slash.
	endpoint, region    string
	usePathStyle        *bool
	useInstanceMetadata bool
}

// parseBucketURL refuses any part that it would not use. Its errors never quote credentials.
func parseBucketURL(location string) (bucketURL, error) {
	parsed, err := url.Parse(location)
	switch {
	case err != nil || parsed.Host == "" || parsed.User != nil:
		return bucketURL{}, errors.New("expected s3://BUCKET/PREFIX, with credentials in the environment")
	case strings.Contains(parsed.Host, ":"):
		return bucketURL{}, fmt.Errorf("%q is not a bucket name: give the server as ?endpoint=URL", parsed.Host)
	case strings.Contains(location, "#"):
		return bucketURL{}, errors.New("write # as %23")
	}
	result := bucketURL{name: parsed.Host}
	for _, segment := range strings.Split(strings.TrimSuffix(parsed.Path, "/"), "/")[1:] {
		if segment == "" || segment == "." || segment == ".." {
			return bucketURL{}, fmt.Errorf("the prefix %q has the segment %q", parsed.Path, segment)
		}
		result.prefix += segment + "/"
	}
	parameters, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return bucketURL{}, err
	}
	for name, values := range parameters {
		if len(values) > 1 || values[0] == "" {
			return bucketURL{}, fmt.Errorf("parameter %q is repeated or empty", name)
		}
		if err := result.setParameter(name, values[0]); err != nil {
			return bucketURL{}, fmt.Errorf("parameter %q: %w", name, err)
		}
	}
	return result, nil
}

func (u *bucketURL) setParameter(name, value string) (err error) {
	switch name {
	case "endpoint":
		u.endpoint, err = value, checkEndpoint(value)
	case "region":
		u.region = value
	case "use_path_style":
		u.usePathStyle = new(bool)
		*u.usePathStyle, err = strconv.ParseBool(value)
	case "use_instance_metadata":
		u.useInstanceMetadata, err = strconv.ParseBool(value)
	default:
		err = errors.New("expected endpoint, region, use_path_style or use_instance_metadata")
	}
	if errors.Is(err, strconv.ErrSyntax) {
		return fmt.Errorf("%q is neither true nor false", value)
	}
	return err
}

func checkEndpoint(endpoint string) error {
	parsed, err := url.Parse(endpoint)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" ||
		strings.HasSuffix(parsed.Host, ":") || parsed.User != nil || strings.ContainsAny(endpoint, "?#") {
		return errors.New("expected http://HOST[:PORT] or https://HOST[:PORT]")
	}
	return nil
}
