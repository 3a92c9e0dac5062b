package api

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

var errTrickle = errors.New("the answer came too slowly")

// Conn makes the protocol's calls on one node. A call ends in an answer, a
// *refusal.Error, or any other error, which means that the outcome is unknown.
type Conn struct {
	*transport.Conn
	// Model names the added model that the calls are about, or is "" for the first.
	Model string
	// Founding, unless it is 0, is that of the calling node. A node of another founding refuses the call.
	Founding uint64
	// CheckNode, if set, may refuse the connection on which an answer has come.
	CheckNode func(*tls.ConnectionState) error

	mask atomic.Pointer[heldMask]
}

// HeaderFounding has that number, in hexadecimal.
const HeaderFounding = "Sealedsum-Founding"

// ModelsPath, followed by a name, takes the place of /v1 in the paths of an added model.
const ModelsPath = "/v1/models/"

// Wrap is [transport.Wrap].
type Wrap = transport.Wrap

// Dial returns a Conn that connects directly, when it is first used. wrap may be nil.
func Dial(url string, config *tls.Config, wrap Wrap) *Conn {
	return &Conn{Conn: (&transport.Dialer{Wrap: wrap}).Dial(url, config)}
}

// Do makes a call and hands a successful answer to read.
func (c *Conn) Do(ctx context.Context, r transport.Request, read func(*http.Response) error) error {
	if r.Header == nil {
		r.Header = http.Header{}
	}
	r.Header.Set(HeaderProtocol, strconv.Itoa(version.Protocol))
	r.Header.Set("User-Agent", agentPrefix+version.Program)
	if c.Founding != 0 {
		r.Header.Set(HeaderFounding, strconv.FormatUint(c.Founding, 16))
	}
	if c.Model != "" {
		r.Path = ModelsPath + c.Model + strings.TrimPrefix(r.Path, "/v1")
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	return c.Conn.Do(ctx, r, func(resp *http.Response) error {
		defer time.AfterFunc(answerTime(resp.ContentLength), func() { cancel(errTrickle) }).Stop()
		if c.CheckNode != nil && resp.TLS != nil && len(resp.TLS.PeerCertificates) > 0 {
			if err := c.CheckNode(resp.TLS); err != nil {
				return err
			}
		}
		if resp.StatusCode >= http.StatusMultipleChoices {
			return readProblem(resp)
		}
		return read(resp)
	})
}

func readProblem(resp *http.Response) error {
	var p Problem
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxProblemBytes))
	if err != nil || json.Unmarshal(body, &p) != nil || p.Code == "" {
		return fmt.Errorf("unexpected answer %q", resp.Status)
	}
	return &p.Error
}

// Call sends in and decodes the answer into out, both as JSON. Either may be nil.
func (c *Conn) Call(ctx context.Context, method, path string, in, out any) error {
	r := transport.Request{Method: method, Path: path}
	if in != nil {
		body, err := json.Marshal(in)
		if err != nil {
			return err
		}
		r.Body, r.Header = [][]byte{body}, http.Header{"Content-Type": {"application/json"}}
	}
	return c.Do(ctx, r, readJSON(out))
}

func readJSON(out any) func(*http.Response) error { return readJSONUpTo(maxAnswerBytes, out) }

func readJSONUpTo(limit int64, out any) func(*http.Response) error {
	return func(resp *http.Response) error {
		body, err := io.ReadAll(io.LimitReader(resp.Body, limit))
		if err != nil || out == nil {
			return err
		}
		return json.Unmarshal(body, out)
	}
}

// getLarge asks for an answer that grows with the federation.
func getLarge[T any](ctx context.Context, c *Conn, path string) (*T, error) {
	answer := new(T)
	request := transport.Request{Method: http.MethodGet, Path: path}
	return answer, c.Do(ctx, request, readJSONUpTo(maxMessageBytes, answer))
}

// getOrders asks for one page of orders. Decoding into an array drops whatever is beyond a page.
func (c *Conn) getOrders(ctx context.Context, path string) ([]*policy.SignedOrder, error) {
	page, err := getLarge[[OrdersPerPage]json.RawMessage](ctx, c, path)
	orders := []*policy.SignedOrder{}
	for i := 0; err == nil && i < len(page) && page[i] != nil; i++ {
		orders = append(orders, new(policy.SignedOrder))
		err = json.Unmarshal(page[i], orders[i])
	}
	return orders, err
}

// callFor is Call for an answer of type T, which is never nil.
func callFor[T any](ctx context.Context, c *Conn, method, path string, in any) (*T, error) {
	answer := new(T)
	return answer, c.Call(ctx, method, path, in, answer)
}

func (c *Conn) get(ctx context.Context, path string, buf []byte) (data []byte, err error) {
	err = c.Do(ctx, transport.Request{Method: http.MethodGet, Path: path}, func(resp *http.Response) error {
		data, err = readAll(resp, buf)
		return err
	})
	return data, err
}

// getFile is get for one shard of a piece, a sum or an aggregate.
func (c *Conn) getFile(ctx context.Context, path string, buf []byte) (data []byte, err error) {
	err = c.Do(ctx, transport.Request{Method: http.MethodGet, Path: path}, func(resp *http.Response) error {
		if size := resp.ContentLength; size > int64(cap(buf)) && size <= MaxFileBytes {
			buf = make([]byte, size)
		}
		data, err = readAll(resp, buf)
		return err
	})
	return data, err
}

func readAll(resp *http.Response, buf []byte) ([]byte, error) {
	size := resp.ContentLength
	if size < 0 || size > int64(max(cap(buf), maxMessageBytes)) {
		return nil, fmt.Errorf("an answer of %d bytes is not plausible", size)
	}
	if int64(cap(buf)) < size {
		buf = make([]byte, size)
	}
	_, err := io.ReadFull(resp.Body, buf[:size])
	return buf[:size], err
}
