package httpapi

import (
	"errors"
	"io"
	"os"

	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/node/ingest"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// ciphertextsIn returns the parts of a lease's buffers that come after the pieces' headers.
func ciphertextsIn(lease *admission.Lease) (parts [][]byte, bytes int) {
	for _, buf := range lease.Buffers() {
		parts, bytes = append(parts, buf[round.HeaderBytes:]), bytes+len(buf)-round.HeaderBytes
	}
	return parts, bytes
}

// fill reads a run's ciphertexts into the lease's buffers, by way of a scratch file if admission says so.
// It shows each piece to its digest as it arrives, and drops the digests if the bytes have moved since.
func (s *Server) fill(c *call, lease *admission.Lease, body io.Reader, digests []*ingest.Digest) error {
	pieces := lease.Buffers()
	parts, total := ciphertextsIn(lease)
	if c.caller.Role == identity.Bank {
		note, end := s.Admission.Arrive(c.bank(), s.loadOf(c.round))
		defer end()
		copies := 1
		if c.isAlone() { // The nodes add up their counts, to tell how far an upload has come.
			copies = round.ActiveReplicas
		}
		body = notedReader{body, func(bytes int) { note(bytes / copies) }}
	}
	// The first n bytes of part i have arrived, and left bytes of the run have not.
	for i, n, left, maySpill := 0, 0, total, s.ScratchDir != ""; ; {
		read, err := body.Read(parts[i][n:])
		n, left = n+read, left-read
		digests[i].Advance(pieces[i], round.HeaderBytes+n)
		if left == 0 {
			return nil
		} else if err != nil {
			return err
		}
		if n == len(parts[i]) {
			i, n = i+1, 0
		}
		if !maySpill {
			continue
		}
		if release, ok := lease.Spill(left); ok {
			file, err := s.newScratchFile(append(parts[:i:i], parts[i][:n]), total)
			if err == nil {
				defer release()
				defer file.Close()
				clear(digests)
				return finishIn(c, file, lease, body, int64(left))
			}
			// A disk that is full or failing costs the piece nothing: it stays in memory.
			release()
			maySpill = false
		}
	}
}

type notedReader struct {
	io.Reader
	note func(bytes int)
}

func (r notedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.note(n)
	return n, err
}

// newScratchFile returns a file with the start of a run. It has no name, so that a crash leaves nothing behind.
func (s *Server) newScratchFile(start [][]byte, runBytes int) (*os.File, error) {
	if err := s.Node.Blobs.CheckRoom(runBytes); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(s.ScratchDir, "slow-piece-")
	if err != nil {
		return nil, err
	}
	err = os.Remove(file.Name())
	for i := 0; err == nil && i < len(start); i++ {
		_, err = file.Write(start[i])
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// finishIn reads the rest of a run into its file, and then the whole file into new
// memory. The pieces' hashes are checked afterwards, so the file needs no checks of its own.
func finishIn(c *call, file *os.File, lease *admission.Lease, body io.Reader, restBytes int64) error {
	err := lease.WithoutMemory(c.Context(), func() error {
		// File.ReadFrom would report the network's errors as its own.
		_, err := io.CopyN(struct{ io.Writer }{file}, body, restBytes)
		return err
	})
	if err == nil {
		parts, _ := ciphertextsIn(lease)
		for i, offset := 0, 0; err == nil && i < len(parts); i, offset = i+1, offset+len(parts[i]) {
			_, err = file.ReadAt(parts[i], int64(offset))
		}
	}
	if failure, ok := errors.AsType[*os.PathError](err); ok {
		return refusal.New(refusal.Unavailable, "this node's disk failed (%v); try another replica", failure.Err)
	}
	return err
}
