package record

import (
	"bytes"
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestANumberHasOnlyOneEncoding(t *testing.T) {
	for encoded, isSound := range map[string]bool{
		"\x00": true, "\x80\x01": true, "": false, "\x80": false, "\x80\x00": false, strings.Repeat("\xff", 11): false,
	} {
		d := &decoder{rest: []byte(encoded)}
		if d.uvarint(); (d.finish("number") == nil) != isSound {
			t.Errorf("promise 4, that a published round has one hash: %x is sound: %v", encoded, !isSound)
		}
	}
}

// Each name in a list says how many bytes it shares with the one before, and how many it adds.
func TestAListOfBanksCannotHaveAnImpossibleName(t *testing.T) {
	for start, isSound := range map[[2]byte]bool{
		{0, round.MaxNameBytes}: true, {0, round.MaxNameBytes + 1}: false, {1, 1}: false,
	} {
		list := append(start[:], bytes.Repeat([]byte{'a'}, int(start[1])+minBankBytes)...)
		m := &Manifest{List: round.HashOf(list), BankCount: 1}
		if err := m.decodeBanks(list); (err != nil && strings.Contains(err.Error(), "impossible name")) == isSound {
			t.Errorf("promise 12: a name that shares %d bytes and adds %d gives %v", start[0], start[1], err)
		}
	}
}

func TestOnlyTheAckOfARunListsItsShards(t *testing.T) {
	key, run := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), []Acked{{}, {Header: Header{Shard: 1}}}
	one, two := SignAck(key, "a", 1, run[0]), SignAck(key, "a", 1, run...)
	if one.Shards != nil || len(two.Shards) != 2 {
		t.Errorf("the ack of one piece lists %v, and that of two %v", one.Shards, two.Shards)
	}
}
