package blobtest

import (
	"bytes"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"
)

// Fault handles a request in place of the server, and may pass it on to serve.
type Fault func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc)

// Server is one S3 bucket in memory. Like a bucket with Object Lock, it requires the checksum of each upload.
// Like a bucket whose policy enforces conditional writes, it requires If-None-Match wherever an object is
// created. Like MinIO, it lists a multipart upload only under its whole key.
type Server struct {
	endpoint string

	mutex   sync.Mutex
	fault   Fault
	objects map[string][]byte
	uploads map[string]*upload

	isVersioned   bool
	deletedSize   int
	requestCounts map[string]int
}

type upload struct {
	key     string
	content []byte
}

// StartServer starts a server that ends with the test.
func StartServer(t testing.TB) *Server {
	IsolateCredentials()
	s := &Server{objects: map[string][]byte{}, uploads: map[string]*upload{}, requestCounts: map[string]int{}}
	listener := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		s.mutex.Lock()
		fault := s.fault
		s.mutex.Unlock()
		if fault == nil {
			s.serve(response, request)
		} else {
			fault(response, request, s.serve)
		}
	}))
	t.Cleanup(listener.Close)
	s.endpoint = listener.URL
	return s
}

// NewURL returns the URL of an unused prefix.
func (s *Server) NewURL() string { return "s3://bucket/" + rand.Text() + "?endpoint=" + s.endpoint }

// SetFault replaces the fault. Nil removes it.
func (s *Server) SetFault(fault Fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fault = fault
}

// CountUploads returns the number of incomplete multipart uploads.
func (s *Server) CountUploads() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.uploads)
}

// EnableVersioning makes the responses carry version IDs, by which a client learns that deleted objects stay.
func (s *Server) EnableVersioning() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isVersioned = true
}

// SumSizes returns the bytes of the present objects, and of those that were deleted.
func (s *Server) SumSizes() (presentSize, deletedSize int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, content := range s.objects {
		presentSize += len(content)
	}
	return presentSize, s.deletedSize
}

// TakeRequestCounts returns the number of requests since the last call, by "METHOD kind".
func (s *Server) TakeRequestCounts() map[string]int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	counts := s.requestCounts
	s.requestCounts = map[string]int{}
	return counts
}

// WriteError writes an S3 error response.
func WriteError(response http.ResponseWriter, status int, code string) {
	response.WriteHeader(status)
	fmt.Fprintf(response, "<Error><Code>%s</Code></Error>", code)
}

func (s *Server) serve(response http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	digest := md5.Sum(body)
	if err != nil || (request.Method == http.MethodPut && request.Header.Get("Content-MD5") != base64.StdEncoding.EncodeToString(digest[:])) {
		WriteError(response, http.StatusBadRequest, "InvalidRequest")
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key, query := strings.TrimPrefix(request.URL.Path, "/bucket/"), request.URL.Query()
	kind := "object"
	createsObject := (request.Method == http.MethodPut && !query.Has("uploadId")) || (request.Method == http.MethodPost && query.Has("uploadId"))
	_, exists := s.objects[key]
	if createsObject && s.isVersioned {
		response.Header().Set("x-amz-version-id", rand.Text())
	}
	switch {
	case createsObject && request.Header.Get("If-None-Match") != "*":
		WriteError(response, http.StatusForbidden, "AccessDenied")
	case createsObject && exists:
		WriteError(response, http.StatusPreconditionFailed, "PreconditionFailed")
	case query.Has("list-type"):
		kind = "listing"
		s.listObjects(response, query.Get("prefix"))
	case query.Has("uploads") && request.Method == http.MethodGet:
		kind = "listing"
		s.listUploads(response, query.Get("prefix"))
	case query.Has("uploads"):
		kind = "upload"
		uploadID := rand.Text()
		s.uploads[uploadID] = &upload{key: key}
		fmt.Fprintf(response, "<InitiateMultipartUploadResult><UploadId>%s</UploadId></InitiateMultipartUploadResult>", uploadID)
	case query.Has("uploadId"):
		kind = "upload"
		s.serveUpload(response, request.Method, query.Get("uploadId"), body)
	default:
		s.serveObject(response, request, key, body)
	}
	s.requestCounts[request.Method+" "+kind]++
}

func (s *Server) listObjects(response io.Writer, prefix string) {
	fmt.Fprint(response, "<ListBucketResult><IsTruncated>false</IsTruncated>")
	isListed := map[string]bool{}
	for key, content := range s.objects {
		rest, hasPrefix := strings.CutPrefix(key, prefix)
		child, _, isNested := strings.Cut(rest, "/")
		if hasPrefix && isNested && !isListed[child] {
			isListed[child] = true
			fmt.Fprintf(response, "<CommonPrefixes><Prefix>%s%s/</Prefix></CommonPrefixes>", prefix, child)
		} else if hasPrefix && !isNested {
			fmt.Fprintf(response, "<Contents><Key>%s</Key><Size>%d</Size></Contents>", key, len(content))
		}
	}
	fmt.Fprint(response, "</ListBucketResult>")
}

func (s *Server) listUploads(response io.Writer, key string) {
	fmt.Fprint(response, "<ListMultipartUploadsResult>")
	for uploadID, upload := range s.uploads {
		if upload.key == key {
			fmt.Fprintf(response, "<Upload><Key>%s</Key><UploadId>%s</UploadId></Upload>", key, uploadID)
		}
	}
	fmt.Fprint(response, "</ListMultipartUploadsResult>")
}

func (s *Server) serveUpload(response http.ResponseWriter, method, uploadID string, body []byte) {
	switch upload := s.uploads[uploadID]; {
	case upload == nil:
		WriteError(response, http.StatusNotFound, "NoSuchUpload")
	case method == http.MethodPut:
		upload.content = body
		response.Header().Set("ETag", `"part"`)
	case method == http.MethodPost:
		s.objects[upload.key] = upload.content
		delete(s.uploads, uploadID)
		fmt.Fprint(response, "<CompleteMultipartUploadResult></CompleteMultipartUploadResult>")
	default:
		delete(s.uploads, uploadID)
	}
}

func (s *Server) serveObject(response http.ResponseWriter, request *http.Request, key string, body []byte) {
	switch content, exists := s.objects[key]; {
	case request.Method == http.MethodDelete:
		s.deletedSize += len(content)
		delete(s.objects, key)
	case request.Method == http.MethodPut:
		s.objects[key] = body
	case exists:
		http.ServeContent(response, request, "", time.Time{}, bytes.NewReader(content))
	default:
		WriteError(response, http.StatusNotFound, "NoSuchKey")
	}
}
