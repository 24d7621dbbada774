# One 404 of a proxy for an upload failed the export

- **Found by:** an independent test with a proxy that answered one request with a 404 and an HTML body. For the completion of an upload, that counted as success, and the export failed only at its end.
- **Cause:** every 404 became `fs.ErrNotExist`. Downloads, deletions and listings made an exception, each by itself, and uploads did not.
- **Fix:** `classifyError` takes a 404 for temporary unless it has the code `NoSuchKey`, `NoSuchBucket` or `NoSuchUpload`, or a listing has confirmed it.
- **Test:** `TestNotFoundOfAGatewayIsRetriedForEveryRequestOfAnUpload`.
- **Cost:** a server that answers every upload with a bare 404 is now reported after `--timeout`, not at once.
