package sketch

import "github.com/sealedsum/sealedsum/internal/shared/residue"

// OfUpload sketches a run of compact ciphertexts, the first of which has the given index.
func OfUpload(c Challenge, params *residue.Params, first int, ciphertexts []byte) []uint64 {
	body, prime := params.NewBody()
	s, size := New(c, prime), params.UploadBytes()
	for i := range len(ciphertexts) / size {
		params.UnpackBody(body, ciphertexts[i*size:][:size])
		s.Add(first+i, body)
	}
	return s.Sum()
}
