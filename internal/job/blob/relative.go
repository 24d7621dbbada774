package blob

import (
	"cmp"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
)

// FindRelative returns a reference from the location origin to the location target, for Resolve. It is
// relative if both are directories or in one bucket, so that they can move together.
func FindRelative(origin, target string) (string, error) {
	originURL, originErr := parseLocation(origin)
	targetURL, err := parseLocation(target)
	switch {
	case originErr != nil:
		return "", originErr
	case err != nil:
		return "", err
	case originURL.Host == targetURL.Host && getEndpoint(originURL) == getEndpoint(targetURL):
		return filepath.Rel(originURL.Path, targetURL.Path)
	}
	return formatLocation(targetURL), nil
}

// getEndpoint returns the server of a bucket, or "" if neither location nor the environment names one. No other parameter selects another bucket.
func getEndpoint(location *url.URL) string {
	endpoint := location.Query().Get("endpoint")
	if endpoint == "" && !strings.EqualFold(os.Getenv("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS"), "true") {
		endpoint = cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	}
	return strings.TrimSuffix(endpoint, "/")
}

// Resolve is the inverse of FindRelative.
func Resolve(origin, reference string) (string, error) {
	if IsURL(reference) || filepath.IsAbs(reference) {
		return reference, nil
	}
	location, err := parseLocation(origin)
	if err != nil {
		return "", err
	}
	location.Path = path.Join(location.Path, reference)
	return formatLocation(location), nil
}

// parseLocation returns a URL with an absolute path. That of a directory has no host and no symbolic link.
func parseLocation(location string) (*url.URL, error) {
	if strings.HasPrefix(location, "s3://") {
		parsed, err := url.Parse(location)
		if err == nil {
			parsed.Path = path.Join("/", parsed.Path)
		}
		return parsed, err
	}
	absolute, err := filepath.Abs(strings.TrimPrefix(location, "file://"))
	return &url.URL{Path: resolveLinks(absolute)}, err
}

// resolveLinks accepts an absolute path whose last elements do not exist.
func resolveLinks(absolute string) string {
	resolved, err := filepath.EvalSymlinks(absolute)
	if parent := filepath.Dir(absolute); err != nil && parent != absolute {
		return filepath.Join(resolveLinks(parent), filepath.Base(absolute))
	}
	return resolved
}

func formatLocation(location *url.URL) string {
	if location.Host == "" {
		return location.Path
	}
	return location.String()
}
