package snapshot

import (
	"errors"
	"fmt"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// FolderName is where a node or a backup has a model's snapshots, each in a folder that is named by its tag.
	FolderName = "base"
	// PinName is the file in there that says which of them is whole.
	PinName = "pin"
)

// ErrDamagedPin says that the pin was read, and has rotted.
var ErrDamagedPin = errors.New("the pin of the base is damaged")

// Folder is the snapshots of a node or of a backup.
type Folder struct{ durable.Files }

// Pin returns the snapshot that is whole, or an error that matches fs.ErrNotExist if there has never been one.
func (f Folder) Pin() (*Pin, *Index, error) { return f.readPin(FolderName + "/" + PinName) }

// FormerPin is Pin for a snapshot that a newer one has replaced. It takes the name of that one's folder.
func (f Folder) FormerPin(name string) (*Pin, *Index, error) { return f.readPin(formerPinName(name)) }

func formerPinName(folder string) string { return FolderName + "/" + folder + "/" + PinName }

func (f Folder) readPin(name string) (*Pin, *Index, error) {
	data, err := f.Get(name, nil)
	if err != nil {
		return nil, nil, err
	}
	p := new(Pin)
	if !durable.DecodeRecord(data, p) {
		return nil, nil, ErrDamagedPin
	}
	x, err := ParseIndex(p.Index)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %v", ErrDamagedPin, err)
	}
	return p, x, nil
}

// PutPin must come after all the chunks.
func (f Folder) PutPin(p *Pin) error { return f.putPin(FolderName+"/"+PinName, p) }

// PutFormerPin must come before the PutPin that replaces this snapshot.
func (f Folder) PutFormerPin(p *Pin) error { return f.putPin(formerPinName(p.Tag().String()), p) }

func (f Folder) putPin(name string, p *Pin) error {
	data, err := durable.EncodeRecord(p)
	if err != nil {
		return err
	}
	return f.Put(name, data)
}

// Chunk returns one that has the index's hash.
func (f Folder) Chunk(tag round.Hash, x *Index, chunk int) ([]byte, error) {
	data, err := f.Get(chunkName(tag, chunk), nil)
	if err == nil && !x.Has(chunk, data) {
		return nil, fmt.Errorf("%s is damaged", chunkName(tag, chunk))
	}
	return data, err
}

// PutChunk stores one that the caller has checked.
func (f Folder) PutChunk(tag round.Hash, chunk int, data []byte) error {
	return f.Put(chunkName(tag, chunk), data)
}

func chunkName(tag round.Hash, chunk int) string {
	return fmt.Sprintf("%s/%s/%d", FolderName, tag, chunk)
}
