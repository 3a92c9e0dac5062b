package blobs

import "github.com/sealedsum/sealedsum/internal/shared/round"

// When nodes leave and return, the results of retired rounds move. Nothing frees room but a publication, so
// they must not take what the open round needs. journal/bugs/419 has the reasons.

// banksBetweenSums is how many banks' pieces a node may have to hold before a sum takes their place.
const banksBetweenSums = 8

// hasRoomToTakeOver reports whether a result that this disk lacks may be stored. Only one that has moved can be refused.
func (s *Store) hasRoomToTakeOver(f File) bool {
	state := s.state()
	r, newest := state.Rounds[f.Round], state.Rounds[state.Newest]
	if r == nil || r.Phase != round.Retired || len(r.Former) == 0 || r.Params == nil || newest == nil {
		return true
	}
	pieceBytes, _ := newest.BytesAt(s.self)
	kept := RoomForSums(newest, s.self) + int64(min(newest.Banks, banksBetweenSums))*int64(pieceBytes)
	return s.disk.Free()-int64(r.Span(f.Index).Count*r.Params.SumBytes()) >= kept
}
