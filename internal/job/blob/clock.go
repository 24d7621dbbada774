package blob

import (
	"context"
	"errors"
	"os"
	"time"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// ReadClock returns the time of the server that stores d: the Date of a response, or the modification time
// of a new file. It is zero if a bucket's server sends no Date.
func (d Directory) ReadClock(ctx context.Context) (time.Time, error) {
	if b, isBucket := d.Store.(*bucket); isBucket {
		page, err := sendRequest(ctx, b, "", func() (*s3.ListObjectsV2Output, error) {
			return b.fetchListingPage(ctx, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: b.getKey(""), MaxKeys: new(int32(1))})
		})
		if err != nil {
			return time.Time{}, err
		}
		serverTime, _ := awsmiddleware.GetServerTime(page.ResultMetadata)
		return serverTime, nil
	}
	file, err := os.CreateTemp(d.Location, ".clock.*.tmp")
	if err != nil {
		return time.Time{}, err
	}
	info, err := file.Stat()
	if err := errors.Join(err, file.Close(), os.Remove(file.Name())); err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}
