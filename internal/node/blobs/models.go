package blobs

import (
	"path"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
)

// ModelFolder holds the files of an added model, laid out as the first model's are.
func ModelFolder(name string) string { return "model-" + name }

// ModelDisk returns the part of a disk that belongs to a model. The first model, "", has the top.
func ModelDisk(d Disk, name string) Disk {
	if name == "" {
		return d
	}
	return folderDisk{d, ModelFolder(name)}
}

type folderDisk struct {
	Disk
	folder string
}

func (d folderDisk) Put(name string, data []byte) error {
	return d.Disk.Put(path.Join(d.folder, name), data)
}

func (d folderDisk) PutAll(names []string, data [][]byte) error {
	return d.Disk.PutAll(d.paths(names), data)
}

func (d folderDisk) RemoveAll(names []string) error { return d.Disk.RemoveAll(d.paths(names)) }

func (d folderDisk) paths(names []string) []string {
	paths := make([]string, len(names))
	for i, name := range names {
		paths[i] = path.Join(d.folder, name)
	}
	return paths
}

func (d folderDisk) Overwrite(name string, offset int, data []byte) error {
	return durable.Overwrite(d.Disk, path.Join(d.folder, name), offset, data)
}

func (d folderDisk) Link(name, existing string) error {
	return Link(d.Disk, path.Join(d.folder, name), path.Join(d.folder, existing))
}

func (d folderDisk) Get(name string, buf []byte) ([]byte, error) {
	return d.Disk.Get(path.Join(d.folder, name), buf)
}

func (d folderDisk) List(dir string) ([]string, error) { return d.Disk.List(path.Join(d.folder, dir)) }
func (d folderDisk) Remove(name string) error          { return d.Disk.Remove(path.Join(d.folder, name)) }
