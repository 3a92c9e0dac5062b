package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"golang.org/x/crypto/x509roots/fallback/bundle"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

const scheme = "s3://"

// IsS3 tells an address from a folder.
func IsS3(place string) bool { return strings.HasPrefix(place, scheme) }

// bucket is a store under one prefix, which is empty or ends in a slash.
type bucket struct {
	client       *minio.Client
	name, prefix string
	// silence is how long a connection may carry nothing before its request is made again.
	silence time.Duration
}

// newBucket goes by the usual AWS_* variables.
func newBucket(address string) (*bucket, error) {
	name, prefix, _ := strings.Cut(strings.TrimPrefix(address, scheme), "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, refusal.New(refusal.BadRequest, "%s: %v; write s3://BUCKET/PREFIX", address, err)
	}
	text := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(strings.TrimSuffix(text, "/"))
	if err != nil || endpoint.Path != "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, refusal.New(refusal.BadRequest, "AWS_ENDPOINT_URL is %q: write https://HOST or https://HOST:PORT", text)
	}
	isSecure := endpoint.Scheme == "https"
	b := &bucket{name: name, prefix: strings.TrimLeft(path.Clean("/"+prefix)+"/", "/"), silence: time.Minute}
	transport, err := newTransport(isSecure)
	if err != nil {
		return nil, err
	}
	b.endSilentConnections(transport)
	keys, err := b.findCredentials()
	if err != nil {
		return nil, refusal.New(refusal.BadRequest, "there are no credentials for %s: set AWS_ACCESS_KEY_ID and "+
			"AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, or AWS_EC2_METADATA_DISABLED=false for this machine's role (%v)",
			address, err)
	}
	b.client, err = minio.New(endpoint.Host, &minio.Options{
		Creds: keys, Secure: isSecure, Transport: transport,
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	return b, err
}

func newTransport(isSecure bool) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(isSecure)
	if err == nil && isSecure {
		transport.TLSClientConfig.RootCAs, err = findRoots()
	}
	return transport, err
}

// findRoots falls back on Mozilla's, since the container image has none.
func findRoots() (*x509.CertPool, error) {
	roots := x509.NewCertPool()
	if file := os.Getenv("AWS_CA_BUNDLE"); file != "" {
		if text, _ := os.ReadFile(file); !roots.AppendCertsFromPEM(text) {
			return nil, refusal.New(refusal.BadRequest, "no certificate can be read from %s: check AWS_CA_BUNDLE", file)
		}
		return roots, nil
	}
	if system, err := x509.SystemCertPool(); err == nil && !system.Equal(roots) {
		return system, nil
	}
	for root := range bundle.Roots() {
		if cert, err := x509.ParseCertificate(root.Certificate); err == nil {
			roots.AddCertWithConstraint(cert, root.Constraint)
		}
	}
	return roots, nil
}

// findCredentials asks a cloud's metadata service only if a variable says that there is one.
func (b *bucket) findCredentials() (*credentials.Credentials, error) {
	role := cmp.Or(os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"),
		os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"), os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI"))
	keys := credentials.NewFileAWSCredentials("", "")
	switch {
	case os.Getenv("AWS_ACCESS_KEY_ID") != "":
		keys = credentials.NewEnvAWS()
	case os.Getenv("AWS_PROFILE") != "":
	case role != "" || strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "false"):
		// Go's default client would have no roots in the container image, and no timeout.
		transport, err := newTransport(true)
		if err != nil {
			return nil, err
		}
		b.endSilentConnections(transport)
		keys = credentials.New(&credentials.IAM{Client: &http.Client{Transport: transport}})
	}
	found, err := keys.GetWithContext(nil)
	if err == nil && found.SecretAccessKey == "" {
		return nil, errors.New("no secret key was found")
	}
	return keys, err
}

// explain gives a failure its code, and the next step.
func (b *bucket) explain(err error) error {
	answer, at := minio.ToErrorResponse(err), b.client.EndpointURL()
	switch {
	case err == nil:
		return nil
	case answer.Code == minio.NoSuchKey:
		return fmt.Errorf("%s: %w", answer.Key, fs.ErrNotExist)
	case answer.Code == minio.PreconditionFailed:
		return fs.ErrExist
	case answer.Code == minio.NoSuchBucket:
		return refusal.New(refusal.BadRequest, "%s has no bucket %s: check its name, or create it", at, b.name)
	case answer.StatusCode == http.StatusForbidden:
		return refusal.New(refusal.Forbidden, "%s refuses access to the bucket %s: check the AWS_* variables, "+
			"and what that key may do (%v)", at, b.name, err)
	}
	return refusal.New(refusal.Unavailable, "the bucket %s at %s has failed: try again (%v)", b.name, at, err)
}

func (b *bucket) list(ctx context.Context, top string) (objects []object, err error) {
	for range triesOfABody {
		objects, err = b.listOnce(ctx, top)
		if !isBrokenBody(ctx, err) {
			break
		}
	}
	return objects, cmp.Or(ctx.Err(), b.explain(err)) // A listing that is cancelled just ends.
}

func (b *bucket) listOnce(ctx context.Context, top string) (objects []object, _ error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + top + "/", Recursive: true}
	for o := range b.client.ListObjectsIter(ctx, b.name, options) {
		if o.Err != nil {
			return nil, o.Err
		}
		if strings.HasPrefix(o.Key, options.Prefix) {
			objects = append(objects, object{strings.TrimPrefix(o.Key, b.prefix), o.LastModified})
		}
	}
	return objects, nil
}

func (b *bucket) get(ctx context.Context, name string) (io.ReadCloser, error) {
	d := &download{ctx: ctx, bucket: b, name: name}
	return d, b.explain(d.open())
}

func (b *bucket) upload(ctx context.Context, name string, data []byte, o minio.PutObjectOptions) error {
	// One request leaves no parts behind if it is interrupted.
	const largestRequest = 5 << 30
	o.SendContentMd5, o.DisableMultipart = true, int64(len(data)) < largestRequest
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), o)
	return err
}

func (b *bucket) put(ctx context.Context, name string, data []byte) error {
	return b.explain(b.upload(ctx, name, data, minio.PutObjectOptions{}))
}

func (b *bucket) create(ctx context.Context, name string, data []byte) error {
	var onlyIfNew minio.PutObjectOptions
	onlyIfNew.SetMatchETagExcept("*")
	err := b.upload(ctx, name, data, onlyIfNew)
	if minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented { // Such a store suits one job at a time.
		err = b.upload(ctx, name, data, minio.PutObjectOptions{})
	}
	err = b.explain(err)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	// The client repeats a request whose answer was lost, so the object may be this call's own.
	body, err := b.get(ctx, name)
	if err != nil {
		return err
	}
	defer body.Close()
	stored, err := io.ReadAll(io.LimitReader(body, int64(len(data))+1))
	if err == nil && !bytes.Equal(stored, data) {
		return fs.ErrExist
	}
	return err
}

func (b *bucket) remove(ctx context.Context, name string) error {
	return b.explain(b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}
