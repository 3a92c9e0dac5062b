package fault

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/sealedsum/sealedsum/lab/workload"
)

// Rot in the ledger that workload files cannot ask for.
const (
	// LedgerLogRot flips a bit in a running voter's write-ahead log.
	LedgerLogRot workload.Action = "ledger-log-rot"
	// LedgerPageRot kills a voter, and flips a bit anywhere in its database.
	LedgerPageRot workload.Action = "ledger-page-rot"
)

// rotLedgerRecord flips one bit in the key, value or revision of a live record.
// The node is held still meanwhile, so that its database does not change.
func (n *node) rotLedgerRecord() error {
	resume, _ := n.pause()
	defer resume()
	n.mu.Lock()
	defer n.mu.Unlock()
	for pid := n.Pid(); !isStill(pid); {
		time.Sleep(time.Millisecond)
	}
	path, data, err := readLedgerFile(n.DataDir, "snap/db")
	if err != nil {
		return err
	}
	records, err := liveRecords(data)
	if err != nil {
		return err
	}
	if len(records) == 0 {
		return ErrNothingStored
	}
	n.rottenLedger.Store(&path)
	record := records[n.random.IntN(len(records))]
	bit := n.random.IntN(8 * len(record))
	// Free pages hold earlier copies of the record, and only bbolt knows which are free.
	for at := 0; err == nil && bytes.Contains(data[at:], record); at += len(record) {
		at += bytes.Index(data[at:], record)
		err = flipBit(path, data, 8*at+bit)
	}
	return err
}

// hasSoundLedger reports whether any of the named nodes has a copy of the ledger in which no record was made to rot.
func (r *Rig) hasSoundLedger(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		n, err := r.node(name)
		if err != nil {
			return false
		}
		paths, _ := filepath.Glob(filepath.Join(n.DataDir, "ledger", "log-*", "member", "snap", "db"))
		rotten := n.rottenLedger.Load()
		return len(paths) > 0 && (rotten == nil || !slices.Contains(paths, *rotten))
	})
}

// rotLedgerFile flips a bit in a part of the file that has been written.
func rotLedgerFile(dataDir, pattern string, random *rand.Rand) error {
	path, data, err := readLedgerFile(dataDir, pattern)
	if err != nil {
		return err
	}
	var written []int
	for at := 0; at+8 <= len(data); at += 8 {
		if [8]byte(data[at:]) != [8]byte{} {
			written = append(written, at)
		}
	}
	if len(written) == 0 {
		return ErrNothingStored
	}
	return flipBit(path, data, 8*written[random.IntN(len(written))]+random.IntN(64))
}

// LedgerCopy names a node's present copy of the ledger. A voter makes a new one when it starts or finds damage.
func (r *Rig) LedgerCopy(name string) string {
	n, _ := r.cluster.Node(name) // an unknown node has none
	paths, _ := filepath.Glob(filepath.Join(n.DataDir, "ledger", "log-*"))
	return fmt.Sprint(paths)
}

func readLedgerFile(dataDir, pattern string) (path string, data []byte, err error) {
	paths, _ := filepath.Glob(filepath.Join(dataDir, "ledger", "log-*", "member", pattern))
	if len(paths) == 0 {
		return "", nil, ErrNothingStored
	}
	path = paths[len(paths)-1]
	data, err = os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) { // The voter has just replaced it.
		err = ErrNothingStored
	}
	return path, data, err
}

func flipBit(path string, data []byte, bit int) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, os.ErrNotExist) {
		return ErrNothingStored
	} else if err != nil {
		return err
	}
	_, err = f.WriteAt([]byte{data[bit/8] ^ 1<<(bit%8)}, int64(bit/8))
	return errors.Join(err, f.Close())
}

// liveRecords returns the newest version of each key as it stands in the file:
// its revision, followed by its value. It opens a copy, since the voter locks its own.
func liveRecords(database []byte) (records [][]byte, err error) {
	f, err := os.CreateTemp("", "ledger-copy-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(f.Name())
	if _, err = f.Write(database); errors.Join(err, f.Close()) != nil {
		return nil, errors.New("could not copy the ledger's database")
	}
	db, err := bolt.Open(f.Name(), 0o600, &bolt.Options{ReadOnly: true})
	if err != nil {
		return nil, err
	}
	defer db.Close()
	return records, db.View(func(tx *bolt.Tx) error {
		bucket, seen := tx.Bucket([]byte("key")), map[string]bool{}
		if bucket == nil {
			return nil
		}
		c := bucket.Cursor()
		for revision, value := c.Last(); revision != nil; revision, value = c.Prev() {
			var kv mvccpb.KeyValue
			if proto.Unmarshal(value, &kv) == nil && !seen[string(kv.Key)] && kv.Version > 0 {
				records = append(records, append(bytes.Clone(revision), value...))
			}
			seen[string(kv.Key)] = true
		}
		return nil
	})
}
