package blob

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"golang.org/x/sync/errgroup"
)

// A staged object is a multipart upload with one part, which no listing of objects shows. Its
// staging ID is the ETag of the part, a space and the upload ID.
const partNumber int32 = 1

func (w *bucketWriter) Stage(ctx context.Context) (string, error) {
	defer w.Close()
	body, err := w.finishBody()
	if err != nil {
		return "", err
	}
	b, key := w.bucket, w.bucket.getKey(w.name)
	upload, err := sendRequest(ctx, b, w.name, func() (*s3.CreateMultipartUploadOutput, error) {
		return b.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &b.name, Key: key})
	})
	if err != nil {
		return "", err
	}
	part, err := sendRequest(ctx, b, w.name, func() (*s3.UploadPartOutput, error) {
		return b.client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: &b.name, Key: key, UploadId: upload.UploadId, PartNumber: new(partNumber), Body: body.newReader(), ContentMD5: &body.md5,
		})
	})
	if err != nil {
		return "", err
	}
	return aws.ToString(part.ETag) + " " + aws.ToString(upload.UploadId), nil
}

func (b *bucket) Publish(ctx context.Context, name, stagingID string) error {
	entityTag, uploadID, _ := strings.Cut(stagingID, " ")
	// Amazon S3 requires a new upload after a conflict, and other servers only a repetition.
	const maxConflictCount = 3
	conflictCount := 0
	_, err := sendRequest(ctx, b, name, func() (*s3.CompleteMultipartUploadOutput, error) {
		output, err := b.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: &b.name, Key: b.getKey(name), UploadId: &uploadID, IfNoneMatch: new("*"),
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{ETag: &entityTag, PartNumber: new(partNumber)}}},
		})
		if apiErr, ok := errors.AsType[smithy.APIError](err); ok && apiErr.ErrorCode() == "ConditionalRequestConflict" {
			conflictCount++
		}
		if conflictCount >= maxConflictCount {
			_, err = b.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &b.name, Key: b.getKey(name), UploadId: &uploadID})
		}
		return output, err
	})
	if errors.Is(err, fs.ErrExist) { // Only this upload has the name.
		return nil
	}
	return ignoreNotExist(err)
}

func (b *bucket) DiscardStaged(ctx context.Context, isObsolete func(name string) bool) error {
	return b.abortUploads(ctx, "", isObsolete)
}

func (b *bucket) DiscardStagedByName(ctx context.Context, names []string) (hasFound bool, err error) {
	var foundCount atomic.Int64
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(maxConnections)
	for _, name := range names {
		requests.Go(func() error {
			return b.abortUploads(ctx, name, func(listedName string) bool {
				if listedName == name {
					foundCount.Add(1)
				}
				return listedName == name
			})
		})
	}
	err = requests.Wait()
	return foundCount.Load() > 0, err
}

// abortUploads aborts the obsolete uploads whose names start with namePrefix.
func (b *bucket) abortUploads(ctx context.Context, namePrefix string, isObsolete func(name string) bool) error {
	pages := s3.NewListMultipartUploadsPaginator(b.client, &s3.ListMultipartUploadsInput{Bucket: &b.name, Prefix: b.getKey(namePrefix)})
	for pages.HasMorePages() {
		page, err := sendRequest(ctx, b, namePrefix, func() (*s3.ListMultipartUploadsOutput, error) { return pages.NextPage(ctx) })
		if err != nil {
			return err
		}
		for _, upload := range page.Uploads {
			name, isInside := strings.CutPrefix(aws.ToString(upload.Key), b.prefix)
			if !isInside || strings.Contains(name, "/") || !isObsolete(name) {
				continue
			}
			_, err := sendRequest(ctx, b, name, func() (*s3.AbortMultipartUploadOutput, error) {
				return b.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &b.name, Key: upload.Key, UploadId: upload.UploadId})
			})
			if ignoreNotExist(err) != nil {
				return err
			}
		}
	}
	return nil
}
