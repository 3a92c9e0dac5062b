package main

import (
	"context"
	"encoding/binary"
	"io"
	"sync"
)

// servedPath names the socket of the resident process's caller, as a command's input or output.
// That is how the Python package submits and fetches a model that is only in its memory.
const servedPath = "<tensors>"

type callerKey struct{}

func withCaller(ctx context.Context, socket io.ReadWriter) context.Context {
	return context.WithValue(ctx, callerKey{}, socket)
}

// callerAt returns the caller's socket if a path names that, and otherwise nil.
func callerAt(ctx context.Context, path string) (socket io.ReadWriter) {
	if path == servedPath {
		socket, _ = ctx.Value(callerKey{}).(io.ReadWriter)
	}
	return socket
}

// servedFile reads an update from that socket. The other end first sends the file's length. It then answers each
// request, which is an offset and a count, with just those bytes. Every number has 8 bytes, and is little-endian.
type servedFile struct {
	socket io.ReadWriter
	length func() (int64, error)

	mu sync.Mutex
	// answered is closed once the last request has its answer. Requests do not wait for that, so that the other end
	// is never idle.
	answered chan struct{}
}

func newServedFile(socket io.ReadWriter) *servedFile {
	f := &servedFile{socket: socket, answered: make(chan struct{})}
	close(f.answered)
	f.length = sync.OnceValues(func() (length int64, err error) {
		err = binary.Read(socket, binary.LittleEndian, &length)
		return length, err
	})
	return f
}

func (f *servedFile) ReadAt(p []byte, offset int64) (int, error) {
	length, err := f.length()
	if err != nil {
		return 0, err
	}
	if offset >= length {
		return 0, io.EOF
	}
	count, answered := min(int64(len(p)), length-offset), make(chan struct{})
	defer close(answered)
	f.mu.Lock()
	earlier := f.answered
	f.answered = answered
	err = binary.Write(f.socket, binary.LittleEndian, []int64{offset, count})
	f.mu.Unlock()
	<-earlier
	if err != nil {
		return 0, err
	}
	n, err := io.ReadFull(f.socket, p[:count])
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}
