package blob

import (
	"context"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// A staged object is a multipart upload with one part, which no listing of objects shows. Its
// staging ID is the ETag of the part, a space and the upload ID.
const partNumber int32 = 1

func (w *bucketWriter) Stage(ctx context.Context) (string, error) {
	defer w.Close()
	body, err := w.getBody()
	if err != nil {
		return "", err
	}
	b, key := w.bucket, new(w.bucket.prefix+w.name)
	upload, err := b.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &b.name, Key: key})
	if err != nil {
		return "", b.wrapError(w.name, err)
	}
	part, err := b.client.UploadPart(ctx, &s3.UploadPartInput{Bucket: &b.name, Key: key, UploadId: upload.UploadId, PartNumber: new(partNumber), Body: body})
	if err != nil {
		return "", b.wrapError(w.name, err)
	}
	return aws.ToString(part.ETag) + " " + aws.ToString(upload.UploadId), nil
}

func (b *bucket) Publish(ctx context.Context, name, stagingID string) error {
	entityTag, uploadID, _ := strings.Cut(stagingID, " ")
	_, err := b.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: &b.name, Key: new(b.prefix + name), UploadId: &uploadID,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{ETag: &entityTag, PartNumber: new(partNumber)}}},
	})
	return ignoreNotExist(b.wrapError(name, err))
}

func (b *bucket) DiscardStaged(ctx context.Context, isObsolete func(name string) bool) error {
	pages := s3.NewListMultipartUploadsPaginator(b.client, &s3.ListMultipartUploadsInput{Bucket: &b.name, Prefix: &b.prefix})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return b.wrapError("", err)
		}
		for _, upload := range page.Uploads {
			name, isInside := strings.CutPrefix(aws.ToString(upload.Key), b.prefix)
			if !isInside || strings.Contains(name, "/") || !isObsolete(name) {
				continue
			}
			_, err := b.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &b.name, Key: upload.Key, UploadId: upload.UploadId})
			if err := ignoreNotExist(b.wrapError(name, err)); err != nil {
				return err
			}
		}
	}
	return nil
}
