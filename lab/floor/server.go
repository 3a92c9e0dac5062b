package floor

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	// piecesInMemory bounds the pieces from banks, and apart from them the copies
	// from peers, so that the first cannot starve the second.
	piecesInMemory = 64
	// filesPerServer is how many writes and fsyncs may be under way. Appending to
	// a few files spares the file system a name for each piece.
	filesPerServer = 16
)

type server struct {
	dir                  string
	peers                pool
	fromBanks, fromPeers chan struct{}
	// files has filesPerServer places, each nil until it is first written.
	files    chan *os.File
	clearing sync.Mutex

	mu       sync.Mutex
	meetings map[string]*meeting
}

type meeting struct {
	banks int
	full  chan struct{}
}

// Serve plays one node until ctx ends. It writes in a folder of its own inside
// dir, which it removes at the end. It trusts whoever connects, so the listener
// must be on a private network.
func Serve(ctx context.Context, listener net.Listener, dir string) error {
	defer listener.Close()
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	dir, err := os.MkdirTemp(dir, "floor-")
	if err != nil {
		return err
	}
	s := &server{
		dir: dir, files: make(chan *os.File, filesPerServer), meetings: map[string]*meeting{},
		fromBanks: make(chan struct{}, piecesInMemory), fromPeers: make(chan struct{}, piecesInMemory),
	}
	for range filesPerServer {
		s.files <- nil
	}
	serving, cancel := context.WithCancel(ctx)
	context.AfterFunc(serving, func() { listener.Close() })
	var conns sync.WaitGroup
	for err == nil {
		var c net.Conn
		if c, err = listener.Accept(); err == nil {
			conns.Go(func() { s.converse(serving, conn{c, bufio.NewReader(c)}) })
		}
	}
	if ctx.Err() != nil {
		err = nil
	}
	cancel()
	conns.Wait()
	return errors.Join(err, s.clear(), os.Remove(dir))
}

func (s *server) converse(ctx context.Context, c conn) {
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	for {
		var r request
		if line, err := c.reader.ReadSlice('\n'); err != nil || json.Unmarshal(line, &r) != nil {
			return
		}
		if err := s.answer(ctx, c, r); err != nil {
			fmt.Fprintln(c, strings.ReplaceAll(err.Error(), "\n", "; "))
			return
		}
	}
}

func (s *server) answer(ctx context.Context, c conn, r request) (err error) {
	switch {
	case r.Bytes < 0 || r.Bytes > maxRequestBytes:
		return fmt.Errorf("%d bytes is not the size of a piece", r.Bytes)
	case r.Do == doGet:
		return send(c, r.Bytes)
	case r.Do == doPut:
		err = s.put(ctx, c, r)
	case r.Do == doMeet:
		err = s.meet(ctx, r)
	case r.Do == doClear:
		err = s.clear()
	default:
		return fmt.Errorf("no request is called %q: run the same version on both sides", r.Do)
	}
	if err == nil {
		_, err = io.WriteString(c, "\n")
	}
	return err
}

// send answers from memory, where a real node has a fresh aggregate too.
func send(c conn, size int) error {
	buf := getBuffer(chunkBytes)
	defer buffers.Put(buf)
	parts := net.Buffers{[]byte("\n")}
	for ; size > 0; size -= chunkBytes {
		parts = append(parts, (*buf)[:min(size, chunkBytes)])
	}
	_, err := parts.WriteTo(c.Conn)
	return err
}

// put returns once the piece is durable here and wherever it was to be copied.
func (s *server) put(ctx context.Context, c conn, r request) error {
	room := s.fromPeers
	if len(r.CopyTo) > 0 {
		room = s.fromBanks
	}
	room <- struct{}{}
	defer func() { <-room }()
	buf := getBuffer(r.Bytes)
	defer buffers.Put(buf)
	piece := (*buf)[:r.Bytes]
	if _, err := io.ReadFull(c.reader, piece); err != nil {
		return err
	}
	var copies errgroup.Group
	for _, peer := range r.CopyTo {
		copies.Go(func() error {
			return s.peers.call(ctx, peer, request{Do: doPut, Bytes: r.Bytes, Direct: r.Direct}, piece, nil)
		})
	}
	if r.Direct {
		return errors.Join(s.write(*buf, true), copies.Wait())
	}
	return errors.Join(s.write(piece, false), copies.Wait())
}

func (s *server) write(data []byte, direct bool) (err error) {
	f := <-s.files
	defer func() { s.files <- f }()
	if f == nil {
		if f, err = os.CreateTemp(s.dir, ""); err != nil {
			return err
		}
		if direct {
			bypassCache(f)
		}
	}
	if _, err := f.Write(data); err != nil {
		return err
	}
	return syncData(f)
}

// clear deletes the data, and waits until the disk has dealt with that, so that
// it does not slow whatever is measured next.
func (s *server) clear() (err error) {
	s.clearing.Lock()
	defer s.clearing.Unlock()
	s.peers.close()
	for range filesPerServer {
		if f := <-s.files; f != nil {
			err = errors.Join(err, os.Remove(f.Name()), f.Truncate(0), f.Sync(), f.Close())
		}
	}
	for range filesPerServer {
		s.files <- nil
	}
	return err
}

// meet waits until the generators that have come play all the banks.
func (s *server) meet(ctx context.Context, r request) error {
	s.mu.Lock()
	m := s.meetings[r.Meeting]
	if m == nil {
		m = &meeting{full: make(chan struct{})}
		s.meetings[r.Meeting] = m
	}
	if m.banks += r.Banks; m.banks >= r.AllBanks {
		close(m.full)
		delete(s.meetings, r.Meeting)
	}
	s.mu.Unlock()
	select {
	case <-m.full:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
