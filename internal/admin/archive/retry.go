package archive

// The S3 client repeats a request until the headers of its answer have come. This file does the same for the body.

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/minio/minio-go/v7"
)

const triesOfABody = 5

// isBrokenBody leaves out the store's own refusals, and the requests that the client has given up.
func isBrokenBody(ctx context.Context, err error) bool {
	_, wasRepeated := errors.AsType[*url.Error](err)
	return err != nil && ctx.Err() == nil && !wasRepeated && minio.ToErrorResponse(err).StatusCode == 0
}

func (b *bucket) endSilentConnections(transport *http.Transport) {
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return watchedConn{conn, b.silence}, nil
	}
}

// watchedConn fails once nothing has passed for some time, in either direction.
type watchedConn struct {
	net.Conn
	silence time.Duration
}

func (c watchedConn) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.silence)) // If the connection is closed, the next call says so.
	return c.Conn.Read(p)
}

func (c watchedConn) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.silence))
	return c.Conn.Write(p)
}

// download is an object's bytes. After a break it asks again, and skips what it has had, since no object changes.
type download struct {
	ctx    context.Context
	bucket *bucket
	name   string
	body   io.ReadCloser
	given  int64
	breaks int
}

func (d *download) open() (err error) {
	b := d.bucket
	d.body, _, _, err = minio.Core{Client: b.client}.GetObject(d.ctx, b.name, b.prefix+d.name, minio.GetObjectOptions{})
	if err != nil {
		return err
	}
	_, err = io.CopyN(io.Discard, d.body, d.given)
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (d *download) Read(p []byte) (int, error) {
	n, err := d.body.Read(p)
	d.given += int64(n)
	if err == io.EOF {
		return n, err
	}
	for ; isBrokenBody(d.ctx, err) && d.breaks < triesOfABody; d.breaks++ {
		d.Close()
		err = d.open()
	}
	return n, d.bucket.explain(err)
}

func (d *download) Close() error {
	if d.body == nil {
		return nil
	}
	return d.body.Close()
}
