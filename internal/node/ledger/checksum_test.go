package ledger

import (
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

func TestOnlyARecordWithItsOwnChecksumIsRead(t *testing.T) {
	sum := checksum([]byte("key"), []byte("value"))
	for record, isSound := range map[[2]string]bool{
		{"key", "value" + sum}: true, {"key", checksum([]byte("key"), nil)}: true,
		{"key", "valve" + sum}: false, {"hey", "value" + sum}: false, {"key", "value"}: false,
	} {
		if err := checkValue(&mvccpb.KeyValue{Key: []byte(record[0]), Value: []byte(record[1])}); (err == nil) != isSound {
			t.Errorf("promise 10, that a fault never costs a right answer: %q gives %v", record, err)
		}
	}
}
