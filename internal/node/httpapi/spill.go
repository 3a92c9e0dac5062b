package httpapi

import (
	"errors"
	"io"
	"os"

	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// fill reads a piece into the lease's buffer, by way of a scratch file if admission says so.
func (s *Server) fill(c *call, lease *admission.Lease, piece io.Reader) error {
	for buf, n, maySpill := lease.Buffer(), 0, s.ScratchDir != ""; ; {
		read, err := piece.Read(buf[n:])
		if n += read; n == len(buf) {
			return nil
		} else if err != nil {
			return err
		}
		if !maySpill {
			continue
		}
		if release, ok := lease.Spill(); ok {
			file, err := s.newScratchFile(buf[:n], len(buf))
			if err == nil {
				defer release()
				defer file.Close()
				return finishIn(c, file, lease, piece, int64(len(buf)-n))
			}
			// A disk that is full or failing costs the piece nothing: it stays in memory.
			release()
			maySpill = false
		}
	}
}

// newScratchFile returns a file with the start of a piece. It has no name, so that a crash leaves nothing behind.
func (s *Server) newScratchFile(start []byte, pieceBytes int) (*os.File, error) {
	if err := s.Node.Blobs.CheckRoom(pieceBytes); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(s.ScratchDir, "slow-piece-")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(file.Name()); err == nil {
		_, err = file.Write(start)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// finishIn reads the rest of a piece into its file, and then the whole file into new
// memory. The piece's hash is checked afterwards, so the file needs no checks of its own.
func finishIn(c *call, file *os.File, lease *admission.Lease, piece io.Reader, restBytes int64) error {
	err := lease.WithoutMemory(c.Context(), func() error {
		_, err := io.CopyN(struct{ io.Writer }{file}, piece, restBytes) // File.ReadFrom would report the network's errors as its own
		return err
	})
	if err == nil {
		_, err = file.ReadAt(lease.Buffer(), 0)
	}
	if failure, ok := errors.AsType[*os.PathError](err); ok {
		return refusal.New(refusal.Unavailable, "this node's disk failed (%v); try another replica", failure.Err)
	}
	return err
}
