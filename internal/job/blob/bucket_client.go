package blob

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"
)

const (
	defaultRegion  = "us-east-1"
	maxConnections = 64
)

func newS3Client(ctx context.Context, location bucketURL, timeout time.Duration) (*s3.Client, error) {
	// The instance metadata service is opt-in: off EC2, looking for it contacts an address that the
	// user never named, and delays the error about missing credentials.
	metadataState := imds.ClientDisabled
	if location.useInstanceMetadata {
		metadataState = imds.ClientDefaultEnableState
	}
	settings, err := config.LoadDefaultConfig(ctx,
		config.WithEC2IMDSClientEnableState(metadataState),
		config.WithLogger(logging.Nop{}),
		// A stalled connection is replaced while there is time for another attempt.
		config.WithHTTPClient(newHTTPClient(timeout/2)),
		// Many S3-compatible servers reject the SDK's checksums, so uploads carry Content-MD5.
		config.WithRequestChecksumCalculation(aws.RequestChecksumCalculationWhenRequired),
		config.WithResponseChecksumValidation(aws.ResponseChecksumValidationWhenRequired))
	if err != nil {
		return nil, err
	}
	if _, err := settings.Credentials.Retrieve(ctx); err != nil {
		return nil, fmt.Errorf("no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or add ?use_instance_metadata=true on EC2: %w", err)
	}
	return s3.NewFromConfig(settings, func(options *s3.Options) {
		options.Retryer, options.RetryMaxAttempts = aws.NopRetryer{}, 0
		options.Region = cmp.Or(location.region, options.Region, defaultRegion)
		if location.endpoint != "" {
			options.BaseEndpoint = &location.endpoint
		}
		options.UsePathStyle = options.BaseEndpoint != nil
		if location.usePathStyle != nil {
			options.UsePathStyle = *location.usePathStyle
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
