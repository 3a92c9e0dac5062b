package api

import (
	"fmt"
	"io"
	"net/http"

	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The ciphertexts of a standard aggregate usually all have one mask, which is most of their bytes. A node then sends
// a reader that mask once, and the reader puts it back behind each body. The files and their hashes stay as they are.

const (
	// headerMask, in a request, allows such an answer. It has the hash of the mask that the reader holds, or noMask.
	// In an answer it has the shape of the ciphertexts. Their bodies come after the mask, unless the reader holds that.
	headerMask = "Sealedsum-Mask"
	noMask     = "none"
	maskShape  = "count=%d body=%d mask=%d"
)

// WithOneMask returns the parts of an answer that stands for some files of an aggregate, and sets its header.
func WithOneMask(request, answer http.Header, params *residue.Params, files ...[]byte) [][]byte {
	held := request.Get(headerMask)
	if held == "" {
		return files
	}
	mask, bodies := params.CutMask(files...)
	if mask == nil {
		return files
	}
	answer.Set(headerMask, fmt.Sprintf(maskShape, len(bodies), params.ShrunkBodyBytes(), len(mask)))
	if held == round.HashOf(mask).String() {
		return bodies
	}
	return append([][]byte{mask}, bodies...)
}

// heldMask is the last mask that a node has sent.
type heldMask struct {
	bytes []byte
	hash  string
}

// shape is that of the ciphertexts in an answer with one mask.
type shape struct{ count, bodyBytes, maskBytes int32 }

func shapeOf(resp *http.Response) (s shape, hasOneMask bool) {
	_, err := fmt.Sscanf(resp.Header.Get(headerMask), maskShape, &s.count, &s.bodyBytes, &s.maskBytes)
	return s, err == nil && min(s.count, s.bodyBytes, s.maskBytes) > 0
}

// FileBytes returns the size of the files that an answer with shards stands for.
func FileBytes(resp *http.Response) int64 {
	if s, hasOneMask := shapeOf(resp); hasOneMask {
		return int64(s.count) * (int64(s.bodyBytes) + int64(s.maskBytes))
	}
	return resp.ContentLength
}

// readBodies appends an answer's ciphertexts to buf, which has room, as far as they arrive. held may be nil.
func (c *Conn) readBodies(resp *http.Response, s shape, held *heldMask, buf []byte) ([]byte, error) {
	switch rest := resp.ContentLength - int64(s.count)*int64(s.bodyBytes); {
	case rest == int64(s.maskBytes):
		held = &heldMask{bytes: make([]byte, s.maskBytes)}
		if _, err := io.ReadFull(resp.Body, held.bytes); err != nil {
			return buf, err
		}
		held.hash = round.HashOf(held.bytes).String()
		c.mask.Store(held)
	case rest != 0 || held == nil || len(held.bytes) != int(s.maskBytes):
		return buf, fmt.Errorf("an answer of %d bytes does not have the shape that it claims", resp.ContentLength)
	}
	// The bodies are read in one go, which lets the transport take them in large batches, and then moved apart.
	bodyBytes, size := int(s.bodyBytes), int(s.bodyBytes)+int(s.maskBytes)
	room := buf[len(buf):][:int(s.count)*size]
	bodies := room[int(s.count)*int(s.maskBytes):]
	arrived, err := io.ReadFull(resp.Body, bodies)
	for bodies = bodies[:arrived]; len(bodies) >= bodyBytes; bodies = bodies[bodyBytes:] {
		buf = append(append(buf, bodies[:bodyBytes]...), held.bytes...)
	}
	return append(buf, bodies...), err
}
