package floor

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"unsafe"
)

// A request is a line of JSON, and then a put's bytes. Its answer is a line
// that is empty or holds an error, and then a get's bytes.
type request struct {
	Do     string   `json:"do"`
	Bytes  int      `json:"bytes,omitempty"`
	Direct bool     `json:"direct,omitempty"`
	CopyTo []string `json:"copy_to,omitempty"`

	Meeting  string `json:"meeting,omitempty"`
	Banks    int    `json:"banks,omitempty"`
	AllBanks int    `json:"all_banks,omitempty"`
}

const doPut, doGet, doMeet, doClear = "put", "get", "meet", "clear"

const (
	maxRequestBytes = 256 << 20
	// chunkBytes is how much of a download is handled at a time.
	chunkBytes = 256 << 10
	// blockBytes is the alignment that direct writes need.
	blockBytes = 4096
)

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func wholeBlocks(size int) int { return (size + blockBytes - 1) / blockBytes * blockBytes }

// getBuffer returns aligned memory of whole blocks, to be put back in buffers.
func getBuffer(size int) *[]byte {
	buf := buffers.Get().(*[]byte)
	if size = wholeBlocks(size); cap(*buf) < size {
		memory := make([]byte, size+blockBytes)
		*buf = memory[-uintptr(unsafe.Pointer(&memory[0]))%blockBytes:]
	}
	*buf = (*buf)[:size]
	return buf
}

type conn struct {
	net.Conn
	reader *bufio.Reader
}

// pool keeps connections to floor servers.
type pool struct {
	mu   sync.Mutex
	idle map[string][]conn
}

// call makes one request. read, if set, takes the bytes that follow the answer.
func (p *pool) call(ctx context.Context, address string, r request, body []byte, read func(io.Reader) error) error {
	c, err := p.get(ctx, address)
	if err != nil {
		return fmt.Errorf("is 'sealedsum floor serve' running at %s? %w", address, err)
	}
	stop := context.AfterFunc(ctx, func() { c.Close() })
	if err = c.exchange(r, body); err == nil && read != nil {
		err = read(c.reader)
	}
	if !stop() || err != nil {
		c.Close()
		return fmt.Errorf("the floor server at %s: %w", address, errors.Join(err, ctx.Err()))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.idle == nil {
		p.idle = map[string][]conn{}
	}
	p.idle[address] = append(p.idle[address], c)
	return nil
}

func (c conn) exchange(r request, body []byte) error {
	line, err := json.Marshal(r)
	if err != nil {
		return err
	}
	if _, err := (&net.Buffers{append(line, '\n'), body}).WriteTo(c.Conn); err != nil {
		return err
	}
	answer, err := c.reader.ReadSlice('\n')
	if err == nil && len(answer) > 1 {
		return errors.New(string(answer[:len(answer)-1]))
	}
	return err
}

func (p *pool) get(ctx context.Context, address string) (conn, error) {
	p.mu.Lock()
	if idle := p.idle[address]; len(idle) > 0 {
		defer p.mu.Unlock()
		p.idle[address] = idle[:len(idle)-1]
		return idle[len(idle)-1], nil
	}
	p.mu.Unlock()
	c, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	return conn{c, bufio.NewReader(c)}, err
}

// close closes the connections that are not in use.
func (p *pool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, idle := range p.idle {
		for _, c := range idle {
			c.Close()
		}
	}
	p.idle = nil
}
